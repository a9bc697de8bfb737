# A gated follower stayed fresh when its file was gone

An independent test of serving found it. No alert fired until a server restarted, and was refused.

**Cause.** It never looked at a loaded file again.

**Fix.** It looks at the stamp of one of its files each second, or every five in a bucket, and loads again if that has changed. An outage counts as no change.

**Cost.** One small request every five seconds. A file that is only touched is loaded again.

**Test.** `test_a_follower_tells_when_the_files_that_it_has_loaded_change`, and the script of this name.
