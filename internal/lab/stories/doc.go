// Package stories holds scripted tests of the whole node in the simulator. Each
// tells one thing that happens to crews in the field, and ends with the checker.
//
// # Writing one
//
// internal/lab/stories plays whole nodes in the simulator, one mishap at a time, and mostly ends in the checker. A
// story asks for that with End, or with t.Cleanup(s.Close). To write one, start from crew and begin in story_test.go;
// go doc ./internal/lab/sim Sim lists what it can do. forEachRepeater tells one for each kind of client that repeats a
// write.
//
//	go test ./internal/lab/stories                      # seed 1; CAIRN_SLOW=1 adds slow stories, CAIRN_LONG=1 large ones too
//	go test ./internal/lab/stories -first 2 -seeds 20
//
// A story that plays a fault outside the promises, such as forged news, names each rule that this breaks with
// MayBreak, and how often with Exactly, AtMost or AtLeast. All other rules still apply.
//
// A test of an open bug is marked with internal/testing/knownbug, which passes only that bug's symptom. If the bug
// shows on every seed, mark it with Always, which fails once the bug has gone.
//
// # Fuzzing the radio
//
//	go test ./internal/lab/stories -run - -fuzz FuzzMutatedFrames -fuzztime 1m
//
// This sends changed messages under the right key, and FuzzMessages arbitrary ones. Nodes may then fail reads, but
// must not panic, hang, or serve bytes that no owner wrote.
package stories
