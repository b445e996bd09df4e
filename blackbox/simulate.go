package blackbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Simulated is what the lab's own checker makes of a plan.
type Simulated struct {
	Reads, Writes int
	Violations    map[string]int `json:"violations_by_rule"` // nil if nothing was judged
	Excused       map[string]int `json:"excused_by_rule"`
	UnsavedFirst  int            `json:"-"` // writes that were not saved, of those before the first fault
	Output        string         `json:"-"`
}

// Simulate plays one of harbor's plans on `cairn lab sim`, where no machine can stall it and a seed gives one result.
// It has the movement, faults, first tries and usual reads. Every write is a plain one, and there are no repeats and no audit.
func Simulate(c Config) (s Simulated, err error) {
	scenario, out := filepath.Join(c.Folder, "scenario"), filepath.Join(c.Folder, "lab")
	p, err := makePlan(c, scenario)
	if err != nil {
		return s, err
	}
	if err := errors.Join(p.appendItems(scenario), p.replaceOps(scenario), p.endAtAudit(scenario)); err != nil {
		return s, err
	}
	said, exit := exec.Command(c.Binary, "lab", "sim", scenario, "--out", out).CombinedOutput() // a broken promise fails it too
	report, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err != nil {
		return s, fmt.Errorf("lab sim: %w\n%s", cmp.Or(exit, err), said)
	}
	s.Output = string(said)
	err = errors.Join(json.Unmarshal(report, &s), eachZippedRow(filepath.Join(out, "history.csv.gz"), func(row []string, number func(int) int) {
		if row[0] == "write" && Millis(number(4)) < p.Faults[0].At && row[6] != "saved" {
			s.UnsavedFirst++
		}
	}))
	return s, err
}

// appendItems adds those that the plan creates. The lab has no empty ones.
func (p *plan) appendItems(folder string) error {
	path := filepath.Join(folder, "items.csv")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for number := strings.Count(string(text), "\n") - 1; number < len(p.Items); number++ {
		item := p.Items[number]
		text = fmt.Appendf(text, "%d,%d,%s,%d,,,false\n", number, item.Owner, item.Name, max(item.Bytes, 1))
	}
	return os.WriteFile(path, text, 0o644)
}

func (p *plan) replaceOps(folder string) error {
	text := []byte("ms,op,client,device,item,changed\n")
	for _, s := range p.steps {
		x, op, changed := s.request, "read", 0
		switch {
		case x.WantRefusal != 0, x.Kind != kindWrite && x.Wait != defaultWait:
			continue
		case x.Method == http.MethodDelete:
			op = "delete"
		case x.Method == http.MethodPut:
			op, changed = "write", min(max(s.changed, minChangedBytes), max(p.Items[x.Item].Bytes, 1))
		}
		text = fmt.Appendf(text, "%d,%s,%d,%d,%d,%d\n", s.at, op, x.Device, x.Device, x.Item, changed)
	}
	return errors.Join(os.Remove(filepath.Join(folder, "ops.csv.gz")), os.WriteFile(filepath.Join(folder, "ops.csv"), text, 0o644))
}

func (p *plan) endAtAudit(folder string) error {
	path := filepath.Join(folder, "scenario.json")
	var settings map[string]json.RawMessage
	text, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(text, &settings)); err != nil {
		return err
	}
	settings["seconds"], settings["measure_from_s"] = fmt.Append(nil, p.AuditAt/second+1), []byte("0")
	if text, err = json.Marshal(settings); err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
