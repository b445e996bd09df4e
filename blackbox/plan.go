package blackbox

import (
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	devicesPerCrew  = 16
	writesPerDevice = 10 * 2.3 / 640 // a second: ten times harbor's
	radioRangeM     = 150
	baseDevices     = 64 // whose writes come to all of harbor's

	// Harbor's crews stand together at first. Skipping that lets a short run see them split.
	skipped = 60 * second

	// The manual says that a mesh whose devices all start at once takes this much longer to answer.
	meshStart = 13 * second

	movementFile = "mobility.movements"

	gatherTime  = 5 * second
	gatherGridM = 15
	calmTime    = 70 * second // the promised 60 s, and time to see that they have passed
)

// plan is a scenario folder for the lab, and the requests to send while it plays.
type plan struct {
	*Record
	random       *rand.Rand
	loadAt, stop Millis
	paced        int // the number of devices that the rates of writes and faults are multiplied by
	steps        []step
	notes        [][]int  // each device's small, often written items
	written      []step   // the writes
	keepers      []int    // devices that are asked to keep the notes, and later killed
	crew         []int    // devices that go together, and keep the notes
	booked       [][]span // each device's episodes
}

// newPlan has a run's times, and nothing in them yet.
func newPlan(c Config) *plan {
	devices := c.Crews * devicesPerCrew
	if c.sites {
		devices = base + 1
	}
	p := &plan{
		Record: &Record{RangeM: radioRangeM, BudgetBytes: c.BudgetBytes},
		random: rand.New(rand.NewPCG(c.Seed, 0)),
		loadAt: 8*second + Millis(devices)*60, // time for the survey
		paced:  devices,
	}
	if c.District {
		p.paced = min(devices, baseDevices)
	}
	if c.Mesh != "" {
		p.loadAt += meshStart
	}
	p.stop = p.loadAt + c.Load.Milliseconds()
	p.CalmAt = p.stop + gatherTime
	p.AuditAt = p.CalmAt + calmTime
	return p
}

// makePlan lays out harbor or the sites, and adds faults, writes and a calm ending.
func makePlan(c Config, folder string) (*plan, error) {
	p := newPlan(c)
	layOut, strike := p.layOutHarbor, p.addEpisodes
	if c.sites {
		layOut, strike = p.layOutSites, p.addSites
	} else if c.drill {
		strike = p.addDrill
	}
	if err := layOut(c, folder); err != nil {
		return nil, err
	}
	p.addNotes()
	strike()
	p.addChasers()
	if c.Written {
		if err := p.writeItemsFirst(folder); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(p.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return p, cmp.Or(p.writeTracks(filepath.Join(folder, movementFile)), p.writeFaults(folder))
}

func (p *plan) layOutHarbor(c Config, folder string) error {
	command := exec.Command(c.Binary, "lab", "scenario", "harbor", "--out", folder,
		"--crews", fmt.Sprint(c.Crews), "--seed", fmt.Sprint(c.Seed), "--seconds", fmt.Sprint((skipped+p.AuditAt)/second),
		"--range", fmt.Sprint(radioRangeM), "--budget", fmt.Sprint(c.BudgetBytes),
		"--write-rate", fmt.Sprint(writesPerDevice*float64(p.paced)))
	if c.Mesh != "" {
		command.Args = append(command.Args, "--mesh", c.Mesh)
	}
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("lab scenario: %w: %s", err, out)
	}
	return cmp.Or(p.readTracks(filepath.Join(folder, movementFile)), p.readItems(folder), p.readOps(folder))
}

func (p *plan) readTracks(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	columns := int(math.Ceil(math.Sqrt(float64(len(lines)))))
	for device, line := range lines {
		var original, track []Waypoint
		for numbers := strings.NewReader(line); numbers.Len() > 0; {
			var w Waypoint
			if _, err := fmt.Fscan(numbers, &w.S, &w.X, &w.Y); err != nil {
				return fmt.Errorf("%s: device %d: %w", path, device, err)
			}
			original = append(original, w)
		}
		for at := Millis(0); at <= p.stop; at += second {
			w := placeAt(original, at+skipped)
			track = append(track, Waypoint{float64(at / second), w.X, w.Y})
		}
		gathered := Waypoint{float64(p.CalmAt / second), float64(device % columns * gatherGridM), float64(device / columns * gatherGridM)}
		p.Tracks = append(p.Tracks, append(track, gathered))
	}
	return nil
}

func placeAt(track []Waypoint, at Millis) Waypoint {
	s := float64(at) / float64(second)
	next, _ := slices.BinarySearchFunc(track, s, func(w Waypoint, s float64) int { return cmp.Compare(w.S, s) })
	if next == 0 || next == len(track) {
		return track[max(next-1, 0)]
	}
	a, b := track[next-1], track[next]
	share := (s - a.S) / (b.S - a.S)
	return Waypoint{s, a.X + share*(b.X-a.X), a.Y + share*(b.Y-a.Y)}
}

func (p *plan) readItems(folder string) error {
	file, err := os.Open(filepath.Join(folder, "items.csv"))
	if err != nil {
		return err
	}
	defer file.Close()
	return eachRow(file, func(row []string, number func(int) int) {
		p.Items = append(p.Items, Item{Owner: number(1), Name: row[2], Bytes: number(3), Exists: row[6] == "true"})
	})
}

func (p *plan) readOps(folder string) error {
	return eachZippedRow(filepath.Join(folder, "ops.csv.gz"), func(row []string, number func(int) int) {
		at := Millis(number(0)) - skipped
		switch {
		case at < p.loadAt || at >= p.stop:
		case row[1] == "read":
			p.read(at, number(2), number(3), number(4))
		default:
			p.mixedWrite(at, number(4), number(5))
		}
	})
}

func eachZippedRow(path string, visit func(row []string, number func(int) int)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	table, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	return eachRow(table, visit)
}

// eachRow visits a table's rows after its header. number gives a column as an integer.
func eachRow(table io.Reader, visit func(row []string, number func(int) int)) error {
	rows := csv.NewReader(table)
	_, err := rows.Read()
	for err == nil {
		var row []string
		if row, err = rows.Read(); err == io.EOF {
			return nil
		} else if err == nil {
			visit(row, func(column int) int {
				n, bad := strconv.Atoi(row[column])
				err = cmp.Or(err, bad)
				return n
			})
		}
	}
	return err
}

func (p *plan) writeTracks(path string) error {
	var text strings.Builder
	for _, track := range p.Tracks {
		for _, w := range track {
			fmt.Fprintf(&text, "%.0f %.2f %.2f ", w.S, w.X, w.Y)
		}
		text.WriteByte('\n')
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

func (p *plan) writeFaults(folder string) error {
	text := []byte("ms,fault,device,arg\n")
	for _, f := range p.Faults {
		text = fmt.Appendf(text, "%d,%s,%d,", f.At, f.Kind, f.Device)
		if f.Kind == "skew" || f.Kind == "low-battery" {
			text = fmt.Append(text, f.Arg)
		}
		text = append(text, '\n')
	}
	return os.WriteFile(filepath.Join(folder, "faults.csv"), text, 0o644)
}

func (p *plan) between(low, high Millis) Millis { return low + p.random.Int64N(high-low) }

func (p *plan) chance(share float64) bool { return p.random.Float64() < share }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
