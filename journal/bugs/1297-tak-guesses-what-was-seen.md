# 1297. The TAK server took guesses of what a client had seen for proof

**Found** by a model testing the clients and TAK from outside, on real processes, in the fix of [1262](1262-returning-phone-erases-unseen-word.md).

| Showed | Cause |
| --- | --- |
| A waiting deletion ended an emergency that had been cancelled and raised anew | Words were remembered by their content |
| A waiting edit erased a later "GAS LEAK", if a short session lay between | The next session took over what was shown, but not when |
| So it did if the phone had closed its socket out of range | A write to the socket, and a later hanging up, counted as delivery |
| An old edit ahead of its phone's report erased a sensor's word | Two clients without a uid passed for one, however old the edit |
| A phone whose clock was put back could delete nothing | The clock of the first showing counted for good |

**Fix.** `session.hadSeen` alone answers, and says yes only on evidence. The client's TCP has acknowledged that very word (`TCP_INFO` and `SIOCOUTQ`), the client has lived to read it, and the new word is dated after that moment. Its clock is the fastest that its reports allow, since a held-up report makes it look slow, and goes back only as far as their order proves. A word from its future proves nothing. After the notice of a dispute, the client's own disputed word may serve as its clock, so any clock can settle one.

**What the protocol cannot tell.** An event names no earlier one, and nothing answers the server.

- A word that reaches a phone and is answered 0.1 s later gives the same bytes whether or not a person has looked. So an acknowledgement within 1 s counts from the sending.
- A clock that is put back by less than the time between two reports gives the same bytes as a report that is held up as long. The server takes it for the second. Edits within that time of a word's arrival are then disputed, until the client connects again.
- Words that all come equally late, over a connection that carries the other way at once, give the same bytes as a slow clock. A second such word settles the dispute that the first has raised, if it comes after the notice and no report lies between.
- Clients that never report themselves: [1301](1301-unreported-clients-count-as-one.md).

**Not chosen**, on paper: counting from the acknowledgement always. TCP delays it until the client's next bytes, so every quick answer would be disputed. **Failed:** remembering only the words that were for this client. A forward of the same content to another then stayed in dispute.

**Cost.** A program that sends without reading no longer replaces a phone's word, but disputes it. A waiting edit disputes a repeat that was made while its phone was away. Each change costs about nine system calls for each client.

**Test.** The first five of `internal/tak/seen_test.go` fail without the fix. `TestAWordThatWasSentInVainIsNotTakenForSeen` drops packets at a real socket, and replaces a unit test of the deleted rule.
`TestPhonesThatComeAndGoReplaceJustWhatTheyHadSeen` draws reconnects, dead links, waiting words, set clocks, repeats and programs, and judges by what each phone had really received.
