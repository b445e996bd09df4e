package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/cairn/client"
)

func isLinked(status client.Status) bool {
	return slices.ContainsFunc(status.Links, func(l client.Link) bool { return l.Up })
}

func describeLAN(l *client.LAN) string {
	parts := []string{strings.Join(append([]string{l.Interface}, l.Addresses...), " ")}
	if l.IsBase {
		parts = append(parts, "a base for "+formatCount(l.Serves, "device"))
	}
	if l.Base != "" {
		parts = append(parts, "linked to "+l.Base)
	}
	if l.Problem != "" {
		parts = append(parts, l.Problem)
	}
	return strings.Join(parts, "; ")
}

func printLinks(out io.Writer, links []client.Link) {
	if len(links) > 0 {
		fmt.Fprintln(out, "\nLINK TO\tADDRESS\tSTATE\tROUND TRIP\tNEWS IN, OUT\tBODIES IN, OUT\tRECEIVED, SENT")
	}
	for _, l := range links {
		fmt.Fprintf(out, "%s\t%s\t", cmp.Or(l.Device, "-"), cmp.Or(l.Address, "-"))
		if !l.Up {
			fmt.Fprintf(out, "DOWN\t-\t-, %d\t-\t-\n", l.NewsToSend)
			continue
		}
		state := "up for " + formatAge(l.ForMs)
		if l.BehindMs > 0 {
			state = "BEHIND by " + formatAge(l.BehindMs)
		}
		fmt.Fprintf(out, "%s\t%d ms\t%d, %d\t%d, %d\t%s, %s\n", state, l.RoundTripMs, l.NewsToCome, l.NewsToSend, l.WantedHere, l.WantedThere,
			formatBytes(l.ReceivedBytes), formatBytes(l.SentBytes))
	}
}
