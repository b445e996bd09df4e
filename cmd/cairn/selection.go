package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

var errNoMatch = errors.New("this device knows of no such item; PREFIX is the start of a name, without the owner")

func addSelectionFlags(flags *pflag.FlagSet, owner, near *string, withinM *float64) {
	flags.StringVar(owner, "owner", "", "only this `device`'s items; \"me\" is the one asked")
	flags.StringVar(near, "near", "", "only items whose place or extent is near `LAT,LON`, or \"me\"")
	flags.Float64Var(withinM, "within", 0, "how near, in `metres` (default 250)")
}

// planFlags are shared by keep, next and ready.
type planFlags struct {
	client.Selection
	wait    waitFlag
	emptyOK bool
}

func (p *planFlags) add(flags *pflag.FlagSet, waitsFor string) {
	addSelectionFlags(flags, &p.Owner, &p.Near, &p.WithinM)
	flags.Var(&p.wait, "wait", "wait this long until "+waitsFor+", and exit 3 if not")
}

// selects takes PREFIX, and reports whether anything was selected.
func (p *planFlags) selects(args []string) bool {
	p.Prefix = strings.Join(args, "")
	return len(args) > 0 || p.Selection != client.Selection{}
}

// addEmptyOK is for the commands that give a plan.
func (p *planFlags) addEmptyOK(flags *pflag.FlagSet) {
	flags.BoolVar(&p.emptyOK, "empty-ok", false, "succeed although no item matches yet, for the sake of those to come")
}

// toGive returns the selection for a new plan. One that is waited for may match only once its news has come.
func (p *planFlags) toGive() client.Selection {
	selection := p.Selection
	selection.EmptyOK = p.emptyOK || p.wait > 0
	return selection
}

func hereAll(r client.Readiness) bool { return r.Items > 0 && r.HeldItems == r.Items }

func crewReady(r client.Readiness) bool { return r.Ready }

func eachHasAll(r client.Readiness) bool {
	return hereAll(r) && !slices.ContainsFunc(r.Crew, func(h client.Holder) bool { return h.HeldItems < r.Items })
}

// awaitPlan shows how far a plan that has just been given has come, once it is done or the wait is over.
func (s *session) awaitPlan(verb string, given client.Plan, o planFlags, list func(context.Context) ([]client.Plan, error), done func(client.Readiness) bool) error {
	p, complete, err := given, false, error(nil)
	if o.wait > 0 {
		listened := time.Now().Add(min(time.Duration(o.wait), listenFor))
		p, complete, err = pollUntil(s, time.Duration(o.wait), func() (client.Plan, bool, error) {
			plans, err := list(s.ctx)
			for _, p := range plans {
				if p.Group == given.Group && describeSelection(p) == describeSelection(given) { // its ID changes with the crew
					return p, done(p.Readiness) && (p.Ready || !(p.Behind && (time.Now().Before(listened) || s.hearsOthers()))), nil
				}
			}
			return given, false, cmp.Or[error](err, exitError{exitUnreachable, errors.New("it has ended, or somebody has stopped it")})
		}, func(p client.Plan) string { return describeReadiness(p.Readiness) })
	}
	if err == nil {
		err = s.report(p, "%s %s: %s", verb, describePlan(p), describeReadiness(p.Readiness))
	}
	if err != nil {
		return err
	}
	s.qualify(p.Readiness, p.Group)
	switch {
	case p.Items == 0 && (o.wait > 0 || !o.emptyOK && s.knowsItems()):
		return exitError{exitUnreachable, fmt.Errorf("%w\nIt stands for items to come: --stop ends it, and --empty-ok says that this is meant", errNoMatch)}
	case o.wait > 0 && !complete:
		return s.nameMissing(p.Readiness)
	}
	return nil
}

// knowsItems is false for a device that is yet to be loaded, where no selection can be told from a mistyped one.
func (s *session) knowsItems() bool {
	status, err := s.Status(s.ctx)
	return err != nil || status.Storage.Items > 0
}

// listenFor outlasts the 2 s that a device which has just started may take to hear its neighbours.
const listenFor = 3 * time.Second

// hearsOthers tells a device that is catching up from a lone one, which has no more news to wait for.
func (s *session) hearsOthers() bool {
	status, err := s.Status(s.ctx)
	return err != nil || status.Hearing == schema.HearingNeighbours || status.Hearing == schema.HearingOneWay || isLinked(status)
}

// qualify says what a count leaves out, and whose copies it takes in.
func (s *session) qualify(r client.Readiness, ofCrew bool) {
	if ofCrew && !s.asJSON {
		fmt.Fprintln(s.out, describeHolders(r.Crew))
	}
	if r.Behind {
		fmt.Fprintln(s.log, describeBehind(r.OtherSites))
	}
	if r.Retired {
		fmt.Fprintln(s.log, `Items that the office has retired are not counted. A base lists them, and "cairn get" brings one back.`)
	}
}

// nameMissing returns the error for a selection that is not all held.
func (s *session) nameMissing(r client.Readiness) error {
	for _, it := range r.Missing {
		fmt.Fprintln(s.log, "Missing:", describeItem(it))
	}
	if more := r.Items - r.GroupItems - len(r.Missing); more > 0 {
		fmt.Fprintf(s.log, "Missing: %d more\n", more)
	}
	return fmt.Errorf("some of it may be %w for now", client.ErrUnreachable)
}

func describeReadiness(r client.Readiness) string {
	text := fmt.Sprintf("%d of %s here, %s of %s", r.HeldItems, formatCount(r.Items, "item"), formatBytes(r.HeldBytes), formatBytes(r.Bytes))
	if r.Items == 0 {
		text = "NO ITEM MATCHES"
	}
	if r.HeldItems < r.Items && len(r.Crew) > 1 {
		text += fmt.Sprintf("; %d more with the crew, %d missing", r.GroupItems-r.HeldItems, r.Items-r.GroupItems)
	}
	if r.Unplaced > 0 {
		text += "; " + describeUnplaced(r.Unplaced)
	}
	return text
}

func describeUnplaced(count int) string {
	return fmt.Sprintf("NOT COUNTED: %s with no place", formatCount(count, "item"))
}

func describeSelection(p client.Plan) string {
	text := "all"
	if p.Prefix != "" || p.Owner == "" && p.Near == nil {
		text = fmt.Sprintf("%q", p.Prefix)
	}
	if p.Owner != "" {
		text += " of " + p.Owner
	}
	if p.Near != nil {
		text += fmt.Sprintf(" within %g m of %s", p.WithinM, p.Near)
	}
	return text
}

func describePlan(p client.Plan) string {
	text := describeSelection(p)
	if p.ExpiresMs > 0 {
		return text + " for " + formatAge(p.ExpiresMs)
	}
	if p.Group && len(p.Crew) > 0 {
		text += " on every member"
	}
	return text
}

// listPlans prints whole for --json, and otherwise a table or the sentence for none.
func (s *session) listPlans(whole any, plans []client.Plan, none string) error {
	if s.asJSON || len(plans) == 0 {
		return s.report(whole, "%s", none)
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	for _, p := range plans {
		fmt.Fprintf(table, "%s\t%s\t(ID %s, from %s)\n", describePlan(p), describeReadiness(p.Readiness), p.ID, p.By)
	}
	return table.Flush()
}
