package sim

import "golang.org/x/sys/unix"

func preferHugePages(block []byte) {
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // a kernel without them only runs slower
}

// offerCore lets another thread have this core, if one is waiting for it.
func offerCore() { unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
