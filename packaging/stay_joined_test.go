package packaging

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/testing/longtest"
)

// The script runs against these in a network namespace of its own. The sleep counts virtual seconds, and ends it after ten minutes.
var mocks = map[string]string{
	"ip":    `echo "ip $*" >>calls`,
	"tc":    `echo "tc $*" >>calls; [ $2 != show ] || echo "qdisc ${QUEUE:-noqueue} 0: root"`,
	"sleep": `now=$(($(cat clock) + $1)); echo $now >clock; [ $now -lt 600 ] || kill $PPID`,
	"iw": `echo "iw $*" >>calls
joins=$(grep -c 'ibss join' calls)
case $3 in
info) printf '\ttype IBSS\n\tssid cairn\n' ;;
link) [ $joins -gt ${STRAY_JOINS:-0} ] && cell='02:63:61:69:72:6e (on lo)\n\tfreq: 2412.0' || cell=$STRAY; printf "Joined IBSS $cell\n" ;;
ibss) [ $joins -gt ${FAILED_JOINS:-0} ] || { echo "command failed: $FAILURE" >&2; exit 234; } ;;
esac`,
}

func TestStayJoined(t *testing.T) {
	longtest.Only(t, "needs unshare")
	script, err := filepath.Abs("stay-joined")
	if err != nil {
		t.Fatal(err)
	}
	const unfair = "QUEUE=pfifo_fast"
	const invalid, stray = "FAILURE=Invalid argument (-22)", "STRAY=7a:11:22:33:44:55 (on lo)"
	for name, c := range map[string]struct {
		env   []string
		stops bool
		downs int // how often it takes the link down
		says  string
	}{
		"defaults":                        {downs: 1, says: "has joined cairn as 02:63:61:69:72:6e on 2412 MHz"},
		"a BSSID in capitals":             {env: []string{"CAIRN_BSSID=02:63:61:69:72:6E"}, downs: 1, says: "has joined"},
		"a queue that goes by arrival":    {env: []string{unfair}, downs: 1, says: "has joined"},
		"no such rate":                    {env: []string{"CAIRN_BIT_RATE=3000000"}, stops: true, says: "5500000"},
		"the default rate at 5 GHz":       {env: []string{"CAIRN_MHZ=5180"}, stops: true, says: "at 5180 MHz: 6000000"},
		"no such channel":                 {env: []string{"CAIRN_MHZ=2413"}, stops: true, says: "CAIRN_MHZ"},
		"the adapter refuses":             {env: []string{invalid, "FAILED_JOINS=999"}, stops: true, downs: 3, says: "iw list"},
		"it refuses only at first":        {env: []string{invalid, "FAILED_JOINS=2"}, downs: 3, says: "has joined"},
		"it is busy for a while":          {env: []string{"FAILURE=Device or resource busy (-16)", "FAILED_JOINS=20"}, downs: 21, says: "has joined"},
		"another BSSID once":              {env: []string{stray, "STRAY_JOINS=1"}, downs: 2, says: "has joined"},
		"another channel once":            {env: []string{`STRAY=02:63:61:69:72:6e (on lo)\n\tfreq: 2437`, "STRAY_JOINS=1"}, downs: 2, says: "on 2437 MHz"},
		"a driver that ignores a BSSID":   {env: []string{stray, "STRAY_JOINS=999"}, downs: 2, says: "but is 7a:11:22:33:44:55"}, // bug 1626
		"and that names its channel":      {env: []string{stray + `\n\tfreq: 2412.0`, "STRAY_JOINS=999"}, downs: 2, says: "but is 7a:11:22:33:44:55 on 2412"},
		"a driver that ignores a channel": {env: []string{stray + `\n\tfreq: 2437`, "STRAY_JOINS=999"}, downs: 6, says: "on 2437 MHz"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			for name, text := range mocks {
				if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+text), 0o700); err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, "unshare", "--net", "--map-root-user", "sh", "-c", `echo 0 >clock; : >calls; exec sh "$0" lo`, script)
			cmd.Dir, cmd.Env = dir, append(c.env, "PATH="+dir+":"+os.Getenv("PATH"))
			said, _ := cmd.CombinedOutput()
			calls, _ := os.ReadFile(filepath.Join(dir, "calls"))
			downs := strings.Count(string(calls), " down\n")
			if strings.Contains(string(calls), "root fq_codel") != slices.Contains(c.env, unfair) {
				t.Errorf("only an unfair queue should be replaced:\n%s", calls)
			}
			if stopped := cmd.ProcessState.ExitCode() == 2; stopped != c.stops || downs != c.downs || !strings.Contains(string(said), c.says) {
				t.Errorf("it ended with %v, took the link down %d times, and said:\n%s", cmd.ProcessState, downs, said)
			}
		})
	}
}
