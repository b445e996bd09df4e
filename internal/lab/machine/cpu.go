package machine

import (
	"bytes"
	"io/fs"
)

// CPU is the time for which cores have been busy so far, in the kernel's clock ticks.
type CPU struct{ Machine, Own int64 }

// BusyTime returns the CPU time of the whole machine and of this process.
func BusyTime() CPU { return busyTime(root) }

func busyTime(root fs.FS) CPU {
	machine, _ := fs.ReadFile(root, "proc/stat")
	own, _ := fs.ReadFile(root, "proc/self/stat")
	afterName := own[bytes.LastIndexByte(own, ')')+1:]
	return CPU{Machine: sumFields(machine, 1, 4), Own: sumFields(afterName, 11, 13)} // user and system time; see proc(5)
}

func sumFields(text []byte, from, to int) (sum int64) {
	fields := bytes.Fields(text)
	for _, field := range fields[min(from, len(fields)):min(to, len(fields))] {
		n, _ := number(field)
		sum += n
	}
	return sum
}
