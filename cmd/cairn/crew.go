package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

const (
	defaultCrewWait = 5 * time.Second
	noCrew          = `Nobody has said who is going, so only this device counts. "cairn crew me NAME..." says it.`
)

type crewOptions struct {
	stop bool
	wait waitFlag
}

func init() {
	o := crewOptions{wait: waitFlag(defaultCrewWait)}
	command := addClientCommand(&cobra.Command{
		Use:   "crew [DEVICE...]",
		Short: "Say who is going together, or show it",
		Long: `Says that exactly these devices go together. Say it once, on any of them; "me" is
the one asked. The others are told now or when they come in reach, and leave their
former crews. "ready", "next" and "keep --group" go by the crew, and without one by
this device alone. With no DEVICE it shows the crew, and who of it answers.`,
		Example: "  cairn crew me bo cy\n  cairn crew me          # this device leaves its crew\n  cairn crew --stop",
	}, o.run)
	command.Flags().BoolVar(&o.stop, "stop", false, "end the crew, with its keeps and forecasts, for all its members")
	command.Flags().Var(&o.wait, "wait", "wait this long until all that are named have answered, and exit 3 if not")
	command.MarkFlagsMutuallyExclusive("stop", "wait")
}

func (o *crewOptions) run(s *session, names []string) error {
	switch {
	case o.stop && len(names) > 0:
		return badInput(errors.New("--stop takes no DEVICE; to go without one, name those that still go"))
	case o.stop:
		if err := s.EndCrew(s.ctx); err != nil {
			return err
		}
		return s.report(map[string]bool{"stopped": true}, "The crew has ended, and so have its keeps and forecasts.")
	case len(names) == 0:
		crew, err := s.Crew(s.ctx)
		if err != nil {
			return err
		}
		return s.report(crew, "%s", describeCrew(crew))
	}
	named, err := s.NameCrew(s.ctx, names...)
	if err != nil {
		return err
	}
	crew, allHere, err := pollUntil(s, time.Duration(o.wait), func() (client.Crew, bool, error) {
		crew, err := s.Crew(s.ctx)
		return crew, len(crew.Members) == len(named.Members) && !slices.ContainsFunc(crew.Members, isAbsent), err
	}, describeCrew)
	if err == nil {
		err = s.report(crew, "%s", describeCrew(crew))
	}
	if err == nil && !allHere {
		return exitError{exitUnreachable, errors.New("not all have answered; each is told when it comes in reach, and its copies count from then on")}
	}
	return err
}

func isAbsent(m client.Member) bool { return m.State != client.MemberHere }

func describeCrew(crew client.Crew) string {
	if len(crew.Members) == 0 {
		return noCrew
	}
	var members []string
	for _, m := range crew.Members {
		members = append(members, describeMember(m))
	}
	return "Going: " + strings.Join(members, ", ")
}

func describeMember(m client.Member) string {
	switch m.State {
	case client.MemberSilent:
		return m.Name + " (SILENT)"
	case client.MemberUnknown:
		return m.Name + " (NEVER HEARD OF: check the name)"
	}
	return m.Name
}

// describeHolders says whose copies were counted.
func describeHolders(crew []client.Holder) string {
	if len(crew) == 0 {
		return noCrew
	}
	var members []string
	for _, h := range crew {
		if isAbsent(h.Member) {
			members = append(members, describeMember(h.Member))
		} else {
			members = append(members, fmt.Sprintf("%s has %d", h.Name, h.HeldItems))
		}
	}
	return "Crew: " + strings.Join(members, ", ")
}
