# A retired machine's coordinator led again after a reshard

An independent test of spare machines found it. The new job file had no server on that machine, so nothing told its coordinator that it was retired.

The cause and the fix are [those of the second etcd](machines_without_servers_found_a_second_etcd.md), and so is the test in the simulator.
