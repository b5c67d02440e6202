"""The `lowmere` command, as a module that a process group can run."""

from lowmere.cli.main import main

if __name__ == "__main__":
    main()
