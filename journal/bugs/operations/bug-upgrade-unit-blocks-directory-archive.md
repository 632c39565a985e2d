# The units of `init` could not write a directory archive

- **Found by:** a model that ran each unit's command under systemd's own seccomp filter.
- **Symptom:** `archive/identity: Operation not permitted`. The log never served.
- **Cause:** `RestrictSUIDSGID=yes` forbids a `chmod` with the set-group-ID bit, which every directory of the archive gets. The error named the object, not the directory.
- **Fix:** the units no longer have that setting, and the error names the directory and the mode. `NoNewPrivileges` and the empty capability set remain.
- **Rejected:** mode 0770 after `EPERM`. Files that another account writes there would get that account's group, and the nodes could not read them.
  A thread with its own umask needs no `chmod`, but container engines forbid its `unshare`.
- **Test:** `units_may_create_the_set_group_id_directories_of_an_archive`. It reads the units; it does not run systemd.
- **Cost:** a node may create set-user-ID files of its own account.
