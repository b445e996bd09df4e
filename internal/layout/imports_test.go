package layout

import (
	"slices"
	"strings"
	"testing"
)

var (
	// protocol is what only core may drive.
	protocol = internal("news presence air transfer exchange cache inventory revoke uplink")
	// logic is the node's state machine. It runs unchanged in a process and in the simulator.
	logic = slices.Concat(protocol, internal("core chunks custody writing holding holding/aim holding/life history order plan link group demand policy store wire item erasure delta sparse"))
	// ports are how the logic reaches keys and files that its driver has opened, and the coders that a process shares.
	ports = internal("identity disk disk/bundle pack")
	judge = internal("lab/check lab/timeline lab/record lab/report")
	world = internal("lab/scenario lab/mobility lab/medium lab/textfile")
	lab   = internal("lab/...")
)

// A rule limits which of the project's own packages some packages import.
type rule struct {
	packages, except []string
	only, never      []string
	why              string
}

var rules = []rule{
	{packages: logic, only: slices.Concat(logic, ports),
		why: "the node's logic knows nothing of what drives it"},
	{packages: internal("policy"), never: slices.Concat(protocol, internal("custody writing holding wire")),
		why: "a policy chooses what to hold, and leaves the protocol alone"},
	{packages: []string{"cmd/...", "internal/..."}, except: logic, never: protocol,
		why: "drivers go through core"},
	{packages: internal("..."), except: lab, never: slices.Concat(lab, internal("disk/fake")),
		why: "a device learns nothing from the lab"},
	{packages: judge, only: judge,
		why: "the checker shares no logic with what it judges"},
	{packages: world, only: slices.Concat(world, internal("item")),
		why: "scenarios and the air are the same for every node and policy"},
	{packages: []string{"client/...", "internal/api/schema", "internal/tak", "internal/cot", "internal/nap", "internal/silence"}, only: []string{"client/...", "internal/api/schema", "internal/cot", "internal/nap", "internal/silence"},
		why: "a client needs the public API and nothing more"},
}

func TestPackagesImportOnlyWhatTheyMay(t *testing.T) {
	p := load(t)
	for _, r := range rules {
		for _, pkg := range r.packages {
			if p.packages[pkg] == nil && !strings.HasSuffix(pkg, "/...") {
				t.Errorf("a rule names %s, which does not exist", pkg)
			}
		}
		for pkg, files := range p.packages {
			if !within(pkg, r.packages) || within(pkg, r.except) {
				continue
			}
			for _, file := range files {
				for _, spec := range file.Imports {
					imported, ours := strings.CutPrefix(importPath(spec), module)
					if ours && (within(imported, r.never) || r.only != nil && !within(imported, r.only)) {
						t.Errorf("%s imports %s, but %s", p.positions.Position(spec.Pos()), imported, r.why)
					}
				}
			}
		}
	}
}
