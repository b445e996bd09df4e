# One lost frame, at a start and after a save

## Level with a mate that is as stale

Two devices had missed the same edit, and stood 100 m from its holders. One started, its mate answered the greeting, and 0.3 s later it was level.
If the one greeting or the holders' one echo was lost, it served the old version to a read without a floor.

| Option | Verdict |
| --- | --- |
| Trust only a neighbour that has itself been level for long | the mate that has just come back into range has been |
| Wait for a beacon of every neighbour | 3 to 8 s at each start, and still one frame from each |
| Greet every 0.2 s for 1.4 s after the first echo | chosen. About eight chances instead of one, and a start takes 1.7 s instead of 0.5 |

Two more ways led to the same answer. A device held back its echo on hearing one from a catalog with more mass, which may lack the very edit.
It now does so only for a catalog that it includes, or a good neighbour that it is level with. And a wiped owner was vouched for by its only neighbour, which had
just met the crowd that held its items. An echo now says that its sender is catching up, which keeps the greeting going for up to 10 s.
Whoever overhears a newcomer's echo, and has more, tells it so at once.

| Failures, on news and links alone, with 5 to 10% loss | Before | After |
| --- | --- | --- |
| The mate has less, of 200 | 17 | 0 |
| The mate has more of other news, of 200 | 68 | 0 |
| The mate has just met the holder, of 100; before is with the longer greeting | 8 | 0 |

On whole devices, 2,000 seeds passed with the longer greeting. A device that restarts every 3 s fills 0.75% of the channel.

**What failed.** In the longer greeting a deaf radio's beacon was nearly always heard, and set a target that nobody could be asked for, in every attempt.
After one such attempt only echoers set the target.

## A notice that was lost

Five stories read a new version on a third device as soon as it was saved, and had been eased to wait 10 s. The notice went once, and the radio loses 2% of frames.
Nobody repeats it for a neighbour that its sender should have reached, so that device served the old version until a beacon and a question later.

| Option | Verdict |
| --- | --- |
| The owner repeats it when it hears that the version is stored | leaves with the answer "saved", and so comes after the read |
| Neighbours acknowledge | a frame from each |
| The first sender sends it three times, back to back | chosen: two more frames of 0.6 ms a write, and 8 in a million lost instead of 2 in 100. Not in a busy flood |

Two of the stories had failed, on 3 seeds of 100 between them. Four now pass 150 seeds, and the slow fifth 30. Repeats from one sender count as one, or they would have stopped the flood from going further.
