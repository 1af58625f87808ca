# Every command carries what its client has read

**Problem.** A client that gets no answer tries another gateway, or gives up. Its first copy stays in a socket, a paused gateway or the link to the leader, and runs later.
Each command was idempotent, but only while no other command lay between two copies. [LOSS-32](../bugs/LOSS-32-late-source-commands.md) and
[WRONG-42](../bugs/WRONG-42-late-membership-command.md) were each fixed for one route, at the gateway. The schema, query sets, loads and restores had nothing, and a late schema dropped acknowledged edges.

| Option | Verdict |
| --- | --- |
| Never fail over | Not built. The operator then repeats the command by hand, and the first copy still waits. |
| A deadline in the request | Not built. It needs synchronized clocks, and a copy can be late within its deadline. |
| A version for each object, as `if_version` | Not built. Each route needs its own, a deleted object has none, and a retry conflicts with its own first copy. |
| One history for the whole cluster | Not built. Commands for unrelated sources and sets would refuse each other. |
| An id and an epoch, checked against a history for each subject | Chosen. It is the rule that sources had, so their stored records remain valid. |

**The rule.** The replicated metadata holds the id and the epoch of each subject's last 16 commands (`rpc/metadata/command_history.h`). A command whose id is there is answered with that epoch. One whose
`command_epoch` precedes the last entry is refused. `CommandExecutor::execute_once` applies this, and writes the entry in the command's own epoch, so it holds across elections and restarts.

- A command without an effect is recorded too. Otherwise a late `drain` would follow the `add` that was meant to cancel it.
- The completion of a restore counts as a change of every subject.
- `CommandRunner` applies the same functions at the gateway before it derives the command, so that a repeated `DELETE` gets its first reply and not `NOT_FOUND`.
- An outdated command whose goal already holds succeeds. The shards of an import all begin one load and put one schema.
- A gateway checks a query set against the schema, and a schema against the sets. The command names that dependency, and the leader refuses it if the dependency has changed since. The gateway then checks again.
- The runs, shares and commit of a load are too many to record. They carry only the epoch, and fail for a load that began after it. The steps of a restore name their restore, which the leader already checked.

**Requests without a condition.** Programs of 0.3.0 send none, and only a schema change that deletes data is refused for that. The gateway chooses the id and reads the epoch, and after a conflict reads it again, as long as the client's connection is open:
a client that still waits has sent no later command. A closed connection may be a client that gave up, or one that only ended its output, as `nc -N` does, so refusing those would break working programs.
Such a command instead counts as sent before the gateway's last interruption, which is a gap of 400 ms in its epochs within the last 10 s. A copy that a proxy delays cannot be recognized.

**Below cluster version 5** the leader may not decode a condition. The gateway then writes the history in the format of 0.3.0: within the command if that updates metadata, and otherwise before it replies.
A gateway of 0.3.0 refuses the parameters on other routes than those of sources, so the command line repeats the request without them, and `nodes` still sends `if_version`.

**Cost.** One more request for each command of the command line, and one quorum round for a command that had none. Concurrent commands for one subject are applied one per round trip.
Each subject keeps up to about 300 bytes of metadata, also after its set or source is deleted.

**Limits.** A refusal is not recorded, so another copy of a refused command can succeed until the next command for its subject. A query statistics reset without a condition does not pass the leader.

**Tests.** `tests/simulation/late_command_test.cc` takes the routes from the router. It sends each as an abandoned request, as a repetition, and as a message that reaches a later leader.
`tests/cluster/test_late_commands.py` has real sockets, and `tests/upgrade/test_commands.py` mixed releases.
