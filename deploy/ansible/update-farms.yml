# Updates farm controllers in waves. A farm that is not healthy afterwards goes back to the release that it had,
# and no further wave starts. See docs/how-to/updating-farms.md.
#
#     ansible-playbook -i farms.ini update-farms.yml -e wheel=$PWD/dist/lowmere-VERSION-py3-none-any.whl

- name: Update farm controllers
  hosts: farms
  gather_facts: false
  become: true
  serial: "{{ waves | default([1, '2%', '5%']) }}"
  max_fail_percentage: 0
  vars_files: [settings.yml]
  tasks:
    - import_tasks: reach.yml

    - name: Name the release after its wheel
      stat: {path: "{{ wheel }}", checksum_algorithm: sha256}
      delegate_to: localhost
      become: false
      register: built
      failed_when: not built.stat.exists

    - set_fact:
        release: "{{ releases }}/{{ (wheel | basename).split('-')[1] }}-{{ (built.stat.checksum ~ extras ~ packages) | hash('sha256') | truncate(12, true, '') }}"

    - name: See whether this farm is done
      shell: test {{ prefix | quote }} -ef {{ release | quote }} && test -e {{ release | quote }}/healthy
      register: done
      changed_when: false
      failed_when: false

    - meta: end_host
      when: done.rc == 0

    - name: Note the faults that it has already
      command: "{{ status_command }}"
      register: before
      changed_when: false
      failed_when: false

    - name: Make the release's folder
      file: {path: "{{ release }}", state: directory, mode: "0755"}

    - name: Copy the wheel
      copy: {src: "{{ wheel }}", dest: "{{ release }}/", mode: "0644"}

    - name: Install it beside the running release
      shell: |
        set -e
        umask 022
        rm -f healthy
        python3 -m venv .
        bin/pip install --quiet --no-cache-dir {{ ('./' ~ (wheel | basename) ~ '[' ~ extras ~ ']') | quote }} {{ packages | map('quote') | join(' ') }}
      args: {chdir: "{{ release }}"}

    - name: Compile its code while the old release still runs
      shell: "umask 022; {{ (release ~ '/bin/lowmere') | quote }} farm compile"
      failed_when: false  # Its first start then compiles.

    # The deployment guide's install is a folder. It becomes a release, and its programs still run through the link.
    - name: Remember the last healthy release
      shell: |
        set -e
        if [ ! -L {{ prefix | quote }} ]; then
            [ -e first ] || { touch {{ prefix | quote }}/healthy; mv {{ prefix | quote }} first; }
            ln -sT "$PWD/first" {{ prefix | quote }}
        fi
        [ ! -e {{ prefix | quote }}/healthy ] || ln -sfT "$(readlink {{ prefix | quote }})" previous
      args: {chdir: "{{ releases }}"}

    - block:
        - import_tasks: switch.yml
          vars: {target: "{{ release }}"}

        - name: Let it run
          wait_for: {timeout: "{{ soak_s }}"}

        - name: Check that it still runs, with no new fault
          command: "{{ status_command }}"
          register: after
          changed_when: false
          vars:
            known: "{{ (before.stdout | from_json).problems if before.stdout.startswith('{') else [] }}"
          failed_when: >-
            after.rc not in [0, 1] or not after.stdout.startswith('{')
            or (after.stdout | from_json).problems | map('split', ':') | map('first')
            | difference(known | map('split', ':') | map('first') | list + tolerated) | length > 0
          until: after is succeeded
          retries: "{{ tries }}"
          delay: "{{ try_every_s }}"

        - name: Check that it has not crashed meanwhile
          command: "{{ systemctl }} show --value --property MainPID {{ unit }}"
          register: process
          changed_when: false
          failed_when: process.stdout != started.stdout
      rescue:
        - import_tasks: switch.yml
          vars: {target: "{{ releases }}/previous"}

        - fail:
            msg: >-
              The new release was not healthy, so this farm is back on its old one.
              {{ (after.stdout | from_json).problems if (after.stdout | default('')).startswith('{') else 'It did not run.' }}

    - name: Mark it healthy, and delete older releases
      shell: |
        set -e
        touch {{ release | quote }}/healthy
        for each in *; do
            [ "$each" -ef previous ] || [ "$each" -ef {{ release | quote }} ] || rm -r -- "$each"
        done
      args: {chdir: "{{ releases }}"}
