# PROMISE-17: a leader with a long link delay never handed over

**Found by** a model tester of the core. With 150 ms of delay at the leader, each write took 1.3 s. Nothing measured round trips.

**Fix.** Members ping each other every 200 ms and exchange their round trip to a majority. A leader whose own has exceeded four times
a voter's plus 50 ms for three windows of 2 s hands over to that voter.

**Test.** `RoundTripTest.LeaderResignsIfAnotherMemberIsMuchCloserToAMajority` fails without the handover.

**Cost.** Two message types, from cluster version 3.
