# 685. A twin behind links was never reported

**Found** by a model that started a standby base with the base's identity file, as a user might.

**Showed** as two devices of one name that both signed, with no risk in any status. Where one van dialled both, the earlier one's writes failed as `channel-busy`, since the van answered on the later connection.

**Cause.** A twin was known only by its frames on the radio.

**Options.** A van could refuse the second link of one name. But a restart looks the same until the old connection times out, and twins with a van each would stay unseen.
A challenge and its answer would need a route across links. So the twin itself decides: no earlier run of its own can have been heard of since it started.

**Fix.** A linked device with fresh word of two runs of one name tells all its far ends of both, with each state. Restarts cost a few bytes for half a minute. It takes some seconds, in which a twin may sign.

**Test.** `TestLinksShowATwinButTakeNoRestartForOne`.
