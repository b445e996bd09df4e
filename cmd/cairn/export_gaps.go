package main

import (
	"fmt"
	"strings"

	"example.com/cairn/internal/storage/archive"
)

// namedInSentence is how many owners or items a sentence names. --json has them all.
const namedInSentence = 10

const untoldGaps = "An earlier release wrote this export, and did not note what it may lack."

func ownersIn(exports []archive.Gaps) []archive.Gap {
	owners := []archive.Gap{}
	for _, gaps := range exports {
		owners = append(owners, gaps.Owners...)
	}
	return owners
}

// gapSentences has one for each thing that a file lacks. The file may be several exports, joined.
func gapSentences(exports ...archive.Gaps) (sentences []string) {
	for _, gaps := range exports {
		said := describeGaps(gaps)
		if len(exports) > 1 && len(said) > 0 {
			sentences = append(sentences, fmt.Sprintf("Of the part that %s exported, though another part may make up for it:", gaps.Device))
		}
		sentences = append(sentences, said...)
	}
	return sentences
}

func describeGaps(gaps archive.Gaps) (sentences []string) {
	say := func(holds bool, format string, args ...any) {
		if holds {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	var notHeld, names, silent, disputed []string
	for _, dispute := range gaps.Disputes {
		disputed = append(disputed, dispute.Owner+"/"+dispute.Name)
	}
	for _, gap := range gaps.Owners {
		if gap.NotHeld > 0 {
			notHeld = append(notHeld, fmt.Sprintf("%d of %s", gap.NotHeld, gap.Owner))
		}
		for _, name := range gap.Names {
			names = append(names, gap.Owner+"/"+name)
		}
		if gap.Silent {
			silent = append(silent, fmt.Sprintf("%s (%s)", gap.Owner, formatBound(gap.CheckedMs, gap.CheckedAtLeast)))
		}
	}
	say(gaps.Prefix != "", "It has only items whose names start with %q.", gaps.Prefix)
	say(gaps.Owner != "", "It has only items of %s.", gaps.Owner)
	say(gaps.Carried > 0, "It leaves out %s that earlier exports have.", formatCount(gaps.Carried, "version"))
	say(len(notHeld) > 0, `NOT in the file: items that its device does not hold, %s; "cairn keep" fetches them.`, firstFew(notHeld))
	say(len(names) > 0, "Among them: %s.", strings.Join(names[:min(len(names), namedInSentence)], ", "))
	say(gaps.Unread > 0, "Of those, %d had been on the device, but were damaged, or edited or evicted during the export.", gaps.Unread)
	say(len(silent) > 0, "It may lack later items of owners of whom there has been no news for a while: %s.", firstFew(silent))
	say(gaps.Behind, "It may lack later items of any owner, since its device's catalog was not level with another's.")
	say(len(gaps.LinksDown) > 0, "It may lack later items from beyond its device's links that were down: %s.", firstFew(gaps.LinksDown))
	say(gaps.Abroad, `It may lack items and edits of other sites, whose news stays there; export on a base that is enrolled as NAME@all, or after "cairn keep".`)
	say(gaps.Retired, "It may lack items that the office has retired, since its device is no base that has them all.")
	say(len(gaps.Damage) > 0, "It may lack items and deletions of any owner, since its device's folder was damaged: %s.", strings.Join(gaps.Damage, "; "))
	say(gaps.Queued > 0, "NOT in the file: %s in the outbox, still unsaved.", formatCount(gaps.Queued, "write"))
	say(gaps.Unconfirmed > 0, "NOT in the file: unconfirmed writes of %s of %s, which another device may have saved.", formatCount(gaps.Unconfirmed, "item"), gaps.Device)
	say(gaps.Displaced > 0, `NOT in the file: %s; "cairn displaced --out FILE" saves those.`, formatCount(gaps.Displaced, "displaced version"))
	say(len(disputed) > 0, `NOT in the file: the displaced versions of %s. Run "cairn displaced --out FILE" on their owners and holders.`, firstFew(disputed))
	return sentences
}

func firstFew(names []string) string {
	if len(names) > namedInSentence {
		return fmt.Sprintf("%s and %d more (--json names all)", strings.Join(names[:namedInSentence], ", "), len(names)-namedInSentence)
	}
	return strings.Join(names, ", ")
}
