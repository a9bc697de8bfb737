# The old hosts' steps go with their etcd

A review of [the fix beside it](cut_off_new_servers_win_over_saved_steps_unasked.md) found it. It is open. If the old hosts also lose etcd's folders as they restart, the job goes on with the new servers, and says nothing of the steps that it saved on the old ones.

**Cause.** A coordinator follows a later layout as soon as it hears of one, and a recovery asks only that layout's servers. So only etcd's record can tell it of those steps. They stay on the old servers' disks.

**Not tried, for lack of time.** A recovery could also hear the servers of its job file's layout, and count their steps beyond the fence's place as another history.

**Test.** The script of this name.
