package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/storage/disk/fake"
)

// fill puts a folder's files in place of all that is on a disk.
func fill(to *fake.Disk, folder string) {
	to.Wipe()
	for _, file := range must(os.ReadDir(folder)) {
		if name := file.Name(); !file.IsDir() {
			must(0, errors.Join(to.WriteFile(name, must(os.ReadFile(filepath.Join(folder, name)))), to.Sync(name), to.SyncDir()))
		}
	}
}

// A real node of that release saved "victims" and "hazard", and then queued these writes alone. Each key is its body.
func TestAnOutboxOfFormat3EndsAsItWouldHave(t *testing.T) {
	for _, starts := range []int{1, 2} {
		for _, readOnly := range []bool{false, true} {
			d, c := ownerWithCard(t, 1_000_000, 0)
			fill(d.data, "testdata/d3c70b5/data")
			fill(d.files, "testdata/d3c70b5/data/outbox")
			for c.readOnly = readOnly; d.starts < byte(3+starts); {
				d.restart()
			}
			c.readOnly = false
			d.meet()
			for name, want := range map[string]string{
				"first": "first", "victims": "correction", "victims/@ada/evacuated": "follow-up", "plain": "undated", "wrong": "deletion", "removed": "",
			} {
				if got := d.says(name); got != want {
					t.Errorf("%s says %q", name, got)
				}
			}
			d.hasRefused("stale repeat")
			for name, key := range map[string]string{"wrong": "dropped", "removed": "discarded"} {
				if got := d.answers(of(name, edit(key))); got.Reason != writing.Superseded {
					t.Errorf("the repeat of the %s write gets %+v", key, got)
				}
			}
			if files := must(d.files.List()); len(files) != 1 {
				t.Errorf("the folder has %v", files)
			}
		}
	}
}

// Real nodes of those releases queued the note. Here its item has an earlier version, which its owner may have lost.
func TestAWriteOfFormat1Or2IsSavedOverTheVersionBeforeIt(t *testing.T) {
	for _, release := range []string{"800e303", "e72f011", "41fce4a"} {
		for _, diskLost := range []bool{false, true} {
			d := newOwner(t)
			old := fake.NewPool().NewDisk(1)
			fill(old, filepath.Join("../node/testdata", release, "data", Folder))
			note := must(Open(old)).List()[0]
			d.skew = note.came.wall.Add(-10 * time.Second).Sub(d.clock().Wall)
			d.restart()
			d.queues(of(note.Write.Name, edit("earlier")))
			d.meet()
			if d.run(time.Minute); diskLost {
				d.data.Wipe()
			}
			d.files, d.card = old, old
			d.restart()
			d.ends(texts{"earlier", "written alone"})
			// Format 2 dates it by the device time of its own disk, which this is not.
			if l := d.neighbour.List(d.clock(), core.Query{}).Items[0]; note.came.time == nil && (l.Age-d.clock().Wall.Sub(note.came.wall)).Abs() > 2*time.Second {
				t.Errorf("%s, disk lost %t: it is saved as %+v", release, diskLost, l)
			}
		}
	}
}
