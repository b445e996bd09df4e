package main

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"example.com/cairn/client"
)

func addSelectionFlags(flags *pflag.FlagSet, owner, near *string, withinM *float64) {
	flags.StringVar(owner, "owner", "", "only this `device`'s items; \"me\" is the one asked")
	flags.StringVar(near, "near", "", "only items about places near `LAT,LON`, or \"me\"")
	flags.Float64Var(withinM, "within", 0, "how near, in `metres` (default 250)")
}

// planFlags are shared by keep, next and ready.
type planFlags struct {
	client.Selection
	wait waitFlag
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

func hereAll(r client.Readiness) bool { return r.HeldItems == r.Items }

// groupReady is false for an empty selection, so that a mistyped prefix does not send a crew off.
func groupReady(r client.Readiness) bool { return r.Ready && r.Items > 0 }

// await polls a selection's readiness, and has show print the last.
func (s *session) await(selection client.Selection, wait waitFlag, mustBeDone bool, done func(client.Readiness) bool, show func(client.Readiness) error) error {
	ready, complete, err := pollUntil(s, time.Duration(wait), func() (client.Readiness, bool, error) {
		ready, err := s.Ready(s.ctx, selection)
		return ready, done(ready), err
	}, describeReadiness)
	if err == nil {
		err = show(ready)
	}
	if err != nil {
		return err
	}
	if ready.Behind {
		fmt.Fprintln(s.log, behindWarning)
	}
	if ready.Items == 0 {
		fmt.Fprintln(s.log, "This device knows of no such item yet. PREFIX is the start of a name, without the owner.")
	}
	if !complete && mustBeDone {
		return fmt.Errorf("some of it may be %w for now", client.ErrUnreachable)
	}
	return nil
}

// awaitPlan is await for a plan that has just been given.
func (s *session) awaitPlan(verb string, p client.Plan, wait waitFlag, done func(client.Readiness) bool) error {
	selection := client.Selection{Filter: client.Filter{Prefix: p.Prefix, Owner: p.Owner}, WithinM: p.WithinM}
	if p.Near != nil {
		selection.Near = p.Near.String() // "me" may move meanwhile
	}
	return s.await(selection, wait, wait > 0, done, func(ready client.Readiness) error {
		p.Readiness = ready
		return s.report(p, "%s %s: %s", verb, describePlan(p), describeReadiness(ready))
	})
}

func describeReadiness(r client.Readiness) string {
	text := fmt.Sprintf("%d of %s here, %s of %s", r.HeldItems, formatCount(r.Items, "item"), formatBytes(r.HeldBytes), formatBytes(r.Bytes))
	if r.HeldItems < r.Items {
		text += fmt.Sprintf("; %d more in the group, %d out of reach", r.GroupItems-r.HeldItems, r.Items-r.GroupItems)
	}
	return text
}

func describePlan(p client.Plan) string {
	text := "all"
	if p.Prefix != "" || p.Owner == "" && p.Near == nil {
		text = fmt.Sprintf("%q", p.Prefix)
	}
	if p.Owner != "" {
		text += " of " + p.Owner
	}
	if p.Near != nil {
		text += fmt.Sprintf(" within %.0f m of %s", p.WithinM, p.Near)
	}
	if p.ExpiresMs > 0 {
		return text + " for " + formatAge(p.ExpiresMs)
	}
	if p.Group {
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
