# WRONG-23: One query mixed the time zone rules of several nodes

## Found by

The records of the project.

## Symptom

With other rules for `Europe/Paris` on one storage node, 40 equal timestamps fell into two hours, 18 and 22 of
them. A zone that one node lacked failed the query, and a literal such as `datetime('...[America/New_York]')`
made that node decline the plan.

## Cause

Each server evaluated expressions with its own `/usr/share/zoneinfo`, and the binder folded such literals into
the plan, whose hash must agree.

## Fix

The gateway's rules apply. From cluster version 3 on, a reply, also an error, starts with a digest of each zone
whose local rules the sub-request has used or has not found. If one differs, the gateway discards the reply
and repeats the request with its own TZif file, which the query's later requests carry too. The binder leaves
a constant with a named zone to the gateway.

## Rejected and open

- A version in the plan's hash would fail queries during each update of the package, and a copy in the binary
  would miss the updates.
- Sending the rules in advance does not work, since a property may name the zone.
- Two gateways with different rules give different answers, each from one version.
- At cluster version 2 a gateway may not understand the digests, so each node still uses its own rules.

## Test

`tests/cluster/queries/test_time_zone_rules.py` gives one storage node other files in a mount namespace.

## Cost

A sub-request that uses a zone's rules does not forward its rows directly to the next storage node. One that
meets other rules runs again. During a rolling upgrade, replicas of the other version decline a plan with such a
literal, and the gateway asks the next replica.
