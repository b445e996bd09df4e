# 1248. Over HTTP/2 a large read was cut after 330 s

**Fixed.** **Found** by a model testing the clients from outside.

**Showed** as a reset stream with no answer, when curl read 9 MB at 250 kbit/s with no `wait`, and 94% had come.

**Cause.** A stream's write deadline is a timer that ends it even while nothing is being written. It was set to the longest `wait` and 30 s, and a read of a large body may outlast that.
The same timer ended any answer whose device took 30 s between two parts, such as an export from a slow card.

**Fix.** It runs only while a write waits for the client (`api/streams.go`).

**Cost.** None seen.

**Test.** `TestAnAnswerOverHTTP2MayTakeAnyTime` in `internal/api` fails without it.
