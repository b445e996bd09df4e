package machine

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/big"
	"runtime"
	"strings"
	"time"
)

// CPU is the time for which cores have been busy so far, in the kernel's clock ticks.
type CPU struct {
	All int64 // on the cores that this process may use
	Own int64
}

// BusyTime returns the CPU time of this process, and of all that run on its cores.
func BusyTime() CPU { return busyTime(root) }

// IdleCores watches the machine for a moment, and returns how many of this process's cores nobody was using.
func IdleCores() float64 {
	const clockTick = 10 * time.Millisecond
	began, before := time.Now(), BusyTime()
	time.Sleep(500 * time.Millisecond)
	busy := float64(time.Duration(BusyTime().All-before.All)*clockTick) / float64(time.Since(began))
	return min(max(float64(runtime.NumCPU())-busy, 0), float64(runtime.GOMAXPROCS(0)))
}

// busyTime sums user and system time, whose fields proc(5) lists.
func busyTime(root fs.FS) CPU {
	own, _ := fs.ReadFile(root, "proc/self/stat")
	busy := CPU{Own: sumFields(own[bytes.LastIndexByte(own, ')')+1:], 11, 13)}
	allowed := allowedCores(root)
	cores, _ := fs.ReadFile(root, "proc/stat")
	for line := range bytes.Lines(cores) {
		var core int
		if _, err := fmt.Sscanf(string(line), "cpu%d", &core); err == nil && line[len("cpu")] != ' ' && allowed.Bit(core) == 1 {
			busy.All += sumFields(line, 1, 4)
		}
	}
	return busy
}

func allowedCores(root fs.FS) *big.Int {
	status, _ := fs.ReadFile(root, "proc/self/status")
	_, rest, _ := strings.Cut(string(status), "Cpus_allowed:")
	mask := new(big.Int)
	_, _ = fmt.Sscanf(strings.ReplaceAll(rest, ",", ""), "%x", mask) // without one, nobody else is seen
	return mask
}

func sumFields(text []byte, from, to int) (sum int64) {
	fields := bytes.Fields(text)
	for _, field := range fields[min(from, len(fields)):min(to, len(fields))] {
		n, _ := number(field)
		sum += n
	}
	return sum
}
