# 10.122: an administrator token lasted a year, and the guides saved tokens readable by all

**Found by** a model that listed the manual's promises.

**Symptom.** `issue-token --administrator` gave 365 days, although the token passes through other institutions' peers. The guides redirected tokens to files with the shell's umask, while the manual claimed mode 0600.

**Cause.** One default served both kinds of token, and the safe value was only advice.

**Fix.** The default is 1 day, in `Authority.issue_token`. The guides redirect under `umask 077`. Changing the mode of standard output from the command was rejected: that file may be a log, or be meant for another user.

**Test.** `test_administrator_token_lasts_one_day_by_default` and `test_manual_saves_no_token_with_the_default_umask`.
