# 426. A client that closes its sending side can never save

**Found** by a model testing the API from outside, on real processes.

**Showed** with clients that work as socat does. Every write got 504 and was told to repeat, and a read that had to wait was told that the device was stopping. An upload was also cut off after 30 s, however steadily it came.

**Cause.** The end of a client's input was taken for a hang-up, by net/http and by the check of the socket that [bug 72](72-abandoned-write.md) added. net/http's deadlines are for a whole request.

**Fix.** The two differ only once the client is sent something: a closed socket answers with a reset. Every answer of HTTP/1 begins with `HTTP/1.`, so those bytes are sent ahead, one at a time, and left out of the answer.
A request ends when the connection is reset. A write that finds its client's side closed waits for the first byte to be acknowledged or reset before it is carried out. A watch sends a comment instead.

Deadlines count from the last progress: on the socket for HTTP/1, on the stream for HTTP/2, and in the Go client.

| Option | Why not |
| --- | --- |
| Carry out every request that came whole | The manual says that a write whose client hangs up is dropped, and waiting reads would keep their slots. |
| Probe with `102 Processing` or `100 Continue` | HTTP/1.0 allows neither, and a script that reads one status line would take it for the answer. |
| TCP keep-alives | A closed socket's machine goes on answering them for a minute. |
| Refuse, and name the cause | Such clients still could not save. |

**Limit.** A tunnel that passes a hang-up on as a half close makes the client look present. Its write is then saved, in the place of its arrival.

**Test.** `TestAClientThatHasClosedOnlyItsSendingSideIsServed`, `TestARequestEndsWhenItsClientHangsUp` and the tests in `slow_test.go`, in `internal/api`.
