# Puts the farms that run `version` back on the release that they had before. See docs/how-to/updating-farms.md.
#
#     ansible-playbook -i farms.ini roll-back-farms.yml -e version=VERSION

- name: Roll farm controllers back
  hosts: farms
  gather_facts: false
  become: true
  serial: "{{ waves | default([1, '2%', '5%']) }}"
  max_fail_percentage: 0
  vars_files: [settings.yml]
  tasks:
    - import_tasks: reach.yml

    - name: See which release it runs
      command: realpath {{ prefix | quote }}
      register: running
      changed_when: false

    - meta: end_host
      when: not (running.stdout | basename).startswith(version ~ '-')

    - import_tasks: switch.yml
      vars: {target: "{{ releases }}/previous"}
