- name: Reach the farm
  ping:
  ignore_unreachable: true
  register: reached

- debug: {msg: "SKIPPED: {{ inventory_hostname }} can't be reached. Run this again later."}
  when: reached is unreachable

- meta: end_host
  when: reached is unreachable
