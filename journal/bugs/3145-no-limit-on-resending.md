# 3145. On Windows and macOS nothing limited resending

**Changed, but only compiled.** **Found** by a model that read the client.

**Cause.** The client limits how long the system resends a try, so that a held-up write cannot arrive with too young an age. Only Linux's option was set.

**Fix** (`client/lag_darwin.go`, `lag_windows.go`). They set `TCP_RXT_CONNDROPTIME` and `TCP_MAXRT`, in whole seconds. Neither system was at hand, so no test shows it.
