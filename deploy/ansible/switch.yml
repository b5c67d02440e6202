# Runs the release at `target`. The farm's data is never touched: an old copy could undo what it has acknowledged.

- name: Stop the controller, move the link, and start it
  shell: |
    set -e
    trap '' HUP
    target=$(realpath -e {{ target | quote }})
    sync -f "$target"
    {{ systemctl }} stop {{ unit }}
    ln -sfT "$target" {{ prefix | quote }} || moved=no
    {{ systemctl }} start {{ unit }}
    [ "$moved" != no ]
    {{ systemctl }} show --value --property MainPID {{ unit }}
  register: started

- name: Wait until it answers
  command: "{{ status_command }}"
  register: answer
  changed_when: false
  failed_when: answer.rc not in [0, 1] or not answer.stdout.startswith('{')
  until: answer is succeeded
  retries: "{{ tries }}"
  delay: "{{ try_every_s }}"
