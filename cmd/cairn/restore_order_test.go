package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

// victim is what the board must say of a record in the end.
type victim struct {
	owner, id, sector string
	deleted           bool
	marks             int // that bo has made. An odd one stands
}

// restoreScript has two crews number their victims alike, edit and delete them, and a third mark them and take that back.
// All export after each round. A new incident restores the rounds in any order, some twice, and one first with nobody in reach.
func restoreScript(random *rand.Rand) string {
	const rounds, stepsARound = 3, 6
	var script strings.Builder
	line := func(format string, values ...any) { fmt.Fprintf(&script, format+"\n", values...) }
	owners := []string{"ada", "cy", "bo"}
	line("device ada add 0\ndevice cy add 0\ndevice bo add 0\ndevice ada meets\ndevice cy meets\ndevice bo meets")
	victims := []*victim{{owner: "ada", id: "1"}, {owner: "cy", id: "1"}, {owner: "ada", id: "2"}, {owner: "cy", id: "2"}}
	for step := range rounds * stepsARound {
		v, choice := victims[random.IntN(len(victims))], random.IntN(4)
		if step < 2 { // so that each owner has something to export
			v = victims[step]
		}
		record, marked := "records/victim/"+v.id, v.marks%2 == 1
		switch {
		case v.deleted:
		case v.sector == "" || choice == 0:
			v.sector = fmt.Sprint("S", step)
			line(`exec sh -c 'echo {\"sector\":\"%s\"} | cairn put %s --type application/json --overwrite --node $%s --wait 1m'`, v.sector, record, v.owner)
		case marked:
			v.marks++
			line("exec cairn rm %s/@%s/evacuated --overwrite --node $bo --wait 1m", record, v.owner)
		case choice == 1:
			v.deleted = true
			line("exec cairn rm %s --overwrite --node $%s --wait 1m", record, v.owner)
		case v.marks == 0:
			v.marks++
			line("until '%s/%s +%s ' sh -c 'cairn board --node $bo --wait 1m || true'", v.owner, record, v.sector)
			line("exec cairn mark %s/%s evacuated --node $bo --wait 1m", v.owner, record)
		}
		if step == 0 {
			line("exec sh -c 'echo shift | cairn put notes --node $bo --wait 1m'")
		}
		if step%stepsARound == stepsARound-1 {
			for _, owner := range owners {
				line("exec cairn export %[1]s%[2]d.cairn --owner %[1]s --node $%[1]s\nexec cairn unpack %[1]s%[2]d.cairn --out %[1]s%[2]d", owner, step/stepsARound)
			}
		}
	}

	line("another-incident\ndevice post add 0\ndevice di add 1\nenv CAIRN_NODE=$post")
	line("! exec cairn restore ada0 --owner ada --wait 1s\ndevice di move 0\ndevice post meets")
	for _, round := range append(random.Perm(rounds), random.IntN(rounds)) {
		for _, owner := range owners {
			line("exec cairn restore %[1]s%[2]d --owner %[1]s --wait 1m", owner, round)
		}
	}
	line("exec cairn board --wait 1m")
	rows := 0
	for _, v := range victims {
		if v.sector != "" && !v.deleted {
			rows++
			line(`stdout '^post/records/victim/%s \(%s \w+\) +%s +%s '`, v.id, v.owner, v.sector, []string{"reported", "evacuated"}[v.marks%2])
		}
	}
	if rows == 0 {
		line("! stdout records/")
	} else {
		line("stdout -count=%d ^post/records/", rows)
	}
	return script.String()
}

func TestExportsRestoreTheSameBoardInAnyOrder(t *testing.T) { // bugs 3140 to 3142
	longtest.Slow(t)
	folder := t.TempDir()
	for seed := range uint64(8) {
		if err := os.WriteFile(filepath.Join(folder, fmt.Sprint("seed-", seed, ".txtar")), []byte(restoreScript(rand.New(rand.NewPCG(seed, 0)))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	playScripts(t, folder)
}
