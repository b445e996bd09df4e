package machine

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestAContainerHasOnlyItsLimit(t *testing.T) {
	for _, path := range containerLimits {
		for limit, want := range map[string][2]int64{
			"max\n":                 {8192, 4096},
			"9223372036854771712\n": {8192, 4096},
			"5000\n":                {5000, 4096},
			"1000\n":                {1000, 1000},
		} {
			root := fstest.MapFS{
				"proc/meminfo": {Data: []byte("MemTotal:  8 kB\nMemFree:  1 kB\nMemAvailable:  4 kB\n")},
				path:           {Data: []byte(limit)},
			}
			if total, available := memory(root); [2]int64{total, available} != want {
				t.Errorf("with %q in %s: %d bytes, %d available", limit, path, total, available)
			}
		}
	}
}

func TestThisProcessFitsThisMachine(t *testing.T) {
	total, _ := Memory()
	if private := PrivateBytes(os.Getpid()); private <= 0 || private > total {
		t.Errorf("%d bytes of %d", private, total)
	}
}

func TestBusyTimeLeavesOutIdleTimeAndOtherCores(t *testing.T) {
	root := fstest.MapFS{
		"proc/stat":        {Data: []byte("cpu  1 9 9 9\ncpu0 9 9 9 9\ncpu1 700 20 0 9 9\ncpu32 0 0 3 9\nintr 1 9 9 9\n")},
		"proc/self/status": {Data: []byte("Cpus_allowed:\t1,00000002\nCpus_allowed_list:\t1,32\n")},
		"proc/self/stat":   {Data: []byte("41 (a) b) R 1 41 41 0 -1 4194304 88 0 0 0 400 5 77 77 20 0\n")},
	}
	if got := busyTime(root); got != (CPU{All: 723, Own: 405}) {
		t.Errorf("%+v", got)
	}
}
