# TEST-12: added sequencers were never promoted between a test's pauses

**Found by** CI: `test_disk_from_before_the_group_grew` failed once under ThreadSanitizer, with no commit in 60 s.

**Cause.** The test pauses the leader for 2 s to see whether two added members are voters, and lets it run for about 50 ms between attempts. The leader planned a change of voters every 200 ms.
So it planned once in each window, at its start, when every follower's last reply was 2 s old. Only a window that happened to last 200 ms promoted one.

**Fix.** Voters are planned every 5 ms, which also shortens the time in which a member is shown as serving without a vote. The test is unchanged.
In 20 runs of the release build, it needed a second pause 15 times before, and never afterwards.
