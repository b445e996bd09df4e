# Plans: telling one device for the whole group

In a trial on 24 nodes, safety depended on somebody running `keep` on every device. A keep or a forecast had to spread from one device to its group. The options below were judged on paper; only the last was built. It failed at staging, where one group takes in every crew, and [named crews](crew.md) replaced it.

## Whose plan is it?

A group is only the neighbours that wear one label for now. It has no lasting identity to address.

| Option | Against |
| --- | --- |
| An ordinary item with a reserved name | It needs a second device to be saved, reaches the whole incident for ever, and still has to name the group. |
| Any member passes on what it follows | Each device that changes crew infects its new one, until everybody keeps everything. |
| Only the author tells it, with a lease | The crew loses its plan when the leader's battery dies. |
| The plan lists its members | Late joiners are not on the list. |
| **The author is a member, or most members follow it** | Two crews that have merged both keep the plan when they part. |

Followers list their plans, at 5 bytes each, on frames that leave anyway. A member that lacks one asks. With no group plan nothing is sent. A property test plays 8 devices at 30% loss through a late join in the author's absence, a change of crew, a missed withdrawal and restarts.

A plan's ID was first to be a hash of its words, with a revision to tell a withdrawal from a new giving. But then one crew's withdrawal of `hazards/` would end another crew's. Each giving has a random ID instead, and a withdrawal is final.

## Urgency

A new field would change the commit, the notice, the catalog's log and the export. A mark at the start of the signed content type changes none. It costs three of the type's 127 bytes, and the API refuses a type that starts with it.

## A wrong guess

"In the group" was first read from the riders' inventories. Those were sent only within a minute of a transfer, so on idle air a member's copy counted as out of reach. A test on four devices showed it.
