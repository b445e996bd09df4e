# 429. `watch` is silent behind nginx, GET ignores `If-Match`, and HEAD gets 405

**Showed.** Through nginx with its default settings, `cairn watch` printed nothing for 25 s after a hazard was saved.

**Cause.** nginx holds an answer back until its buffer is full. Reads parsed only `If-None-Match`, and only items had a HEAD route.

**Fix.** A watch carries `X-Accel-Buffering: no`. A read of a version that `If-Match` does not name gets 412. Every path that takes GET takes HEAD.

**Not chosen.** Padding each event to fill the buffer costs 4 KB an event, and guesses its size. Letting `If-Match` set a floor would turn a 412 into a wait and a 503.

**Test.** `TestAWatchAsksProxiesNotToHoldItBack`, `TestAReadGivesOnlyAVersionThatIfMatchNames` and `TestEveryPathThatTakesGETTakesHEAD`.
