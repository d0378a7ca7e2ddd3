# B513: the systemd unit needed D-Bus to request a shutdown ticket

- **Finder:** an independent tester (a model).
- **Symptom:** None was observed. By systemd's source, an orderly reboot probably wrote no ticket, and the node logged nothing.
- **Cause:** `ExecStop` ran `systemctl is-system-running` as the user `refquorum`. Only root uses systemd's private socket, and the system bus stops concurrently with the unit.
- **Fix:** The prefix `+` runs that command as root, as `systemd.service(5)` documents. A node that stops without SIGUSR1 logs that it writes no ticket.
- **Rejected options:** `After=dbus.service` fails on a machine without D-Bus.
- **Cost:** One shell command of the unit runs as root.
- **Tests:** `deployment::unit_detects_a_machine_shutdown_as_root` checks only the unit's text, and `node_health::stop_check_excludes_a_node_that_is_shutting_down` the log line. The unit has also [run under systemd 252 in a container](admitted-cases.md), which no test repeats.
