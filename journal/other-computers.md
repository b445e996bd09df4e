# Other computers

An office has a Windows or Mac laptop, and many small boards have 32-bit ARM. Cairn compiled for none of them.

## Windows and macOS

| Option | Verdict |
| --- | --- |
| Port the node | No. Saving rests on Linux's syncs, mounts and locks, and the radio on its sockets. None of that could be tested here |
| A second program for the office | No: two sets of commands and documents |
| **One program, without `node` and `lab`** | Their files, and the real data folder, say `//go:build linux`. Asking for either gives one clear error |

Three things would have compiled and been wrong. `put` found the file behind a link or the standard input through `/proc`, and would have missed an SQLite log; it now follows the link, and refuses such an input. Windows syncs only a file that is open for writing, and its refusal passed for an unreadable folder. And replacing a user's file would have dropped its access lists, so there it is changed in place.

`tak-package` shares a package with the TAK server, so two of that server's questions to Linux have answers for other systems that nothing calls.

**Neither build has run.** Debian 12's Wine 8 stops in Go's own start-up.

## 32-bit ARM

It took a few conversions to compile, and was then wrong in ways that no compiler shows. They were found by listing every shift and product of ints, and every narrowing to one, with `go/types`.

| Where | On 32 bits |
| --- | --- |
| The weight of a coded piece | Half of all pieces differed from other devices' ([1690](bugs/1690-coded-pieces-on-32-bits.md)) |
| Sums of a budget's bytes | They would wrap at 2 GiB, so `--copy-budget` ends at 1 GiB there. Changing them all to 64 bits would serve only a base, which needs more memory too |
| A neighbour's pinned bytes; a difference of two counts in `vouch.go`; the order of bundles to tidy | Each could turn negative. They are now computed in 64 bits, with no test of their own |

Built for 386, which runs at full speed, the quick tests of the model, storage, core and device pass, and so do 150 seeds of `lab search --wide`. That is not in the CI.

The CI runs an ARM node under QEMU between two amd64 ones, with a fifth of the frames lost. QEMU lacks `SO_TIMESTAMPNS`, so the radio now asks for microseconds everywhere. That stamp has 32 bits of seconds on ARM, and ends in 2038.

Releases do not carry these builds: the CI builds a release twice, and has no time for three more programs in each.

## Tests that changed

Two helpers, in `finder_test.go` and `news/air_test.go`, overflowed a 32-bit int. On 64 bits they compute what they did.
