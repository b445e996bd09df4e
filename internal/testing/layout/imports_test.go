package layout

import (
	"slices"
	"strings"
	"testing"
)

var (
	// protocol is what only core may drive.
	protocol = internal("core/catalog/news core/catalog/claims core/catalog/sites core/peers/presence core/transport/air core/transport/transfer core/transport/exchange core/cache core/cache/inventory core/catalog/revoke core/catalog/retire core/replica/bases core/transport/uplink")
	// logic is the node's state machine. It runs unchanged in a process and in the simulator.
	logic = slices.Concat(protocol, internal("core core/replica/chunks core/replica/custody core/write/writing core/replica/holding core/replica/holding/aim core/replica/holding/life model/history core/write/order core/cache/plan core/cache/camp core/peers/fleet core/peers/link core/peers/group core/cache/demand core/cache/policy storage/store model/wire model/wire/field model/item model/retirement core/transport/erasure core/transport/delta model/sparse"))
	// ports are how the logic reaches keys and files that its driver has opened, the coders that a process shares, and the processor's caches.
	ports = internal("model/identity storage/disk storage/disk/bundle storage/pack model/prefetch")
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
	{packages: internal("core/cache/policy"), never: slices.Concat(protocol, internal("core/replica/custody core/write/writing core/replica/holding model/wire")),
		why: "a policy chooses what to hold, and leaves the protocol alone"},
	{packages: []string{"cmd/...", "internal/..."}, except: logic, never: protocol,
		why: "drivers go through core"},
	{packages: internal("..."), except: lab, never: slices.Concat(lab, internal("storage/disk/fake")),
		why: "a device learns nothing from the lab"},
	{packages: judge, only: judge,
		why: "the checker shares no logic with what it judges"},
	{packages: world, only: slices.Concat(world, internal("model/item")),
		why: "scenarios and the air are the same for every node and policy"},
	{packages: []string{"client/...", "internal/device/api/schema", "internal/apps/tak", "internal/apps/cot", "internal/device/nap", "internal/device/silence"}, only: []string{"client/...", "internal/device/api/schema", "internal/apps/cot", "internal/device/nap", "internal/device/silence"},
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
