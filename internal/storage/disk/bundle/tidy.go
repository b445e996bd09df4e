package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/bits"
	"slices"

	"example.com/cairn/internal/storage/disk"
)

const (
	blockBytes = 4096
	// maxTidied is about how many bundles one Tidy writes, so that it ends soon even on a slow card.
	maxTidied = 8
	// The emptiest bundles are rewritten while over a fifth of all their blocks, and slackBytes besides, hold nothing of use.
	wastedPart, slackBytes = 5, 256 << 10
)

// DraftSuffix ends the names of scratch files, which a start may remove.
const DraftSuffix = "-bundling.tmp"

func draftName(n int) string { return fmt.Sprint(n, DraftSuffix) }

// Scope is what a Tidy sees to.
type Scope uint8

// The parts of a Scope.
const (
	Crowds  Scope = 1 << iota // loose files that have become many
	Outworn                   // bundles that have something to erase, are sparse or have outdated names
	Waiting                   // files that are only in memory, however few
)

// Condemn has Tidy erase the removed members that are chosen.
func (s *Set) Condemn(chosen func(name string) bool) {
	for _, b := range s.bundles {
		b.erase = b.erase || b.dead != 0 && slices.ContainsFunc(b.members, func(m *member) bool { return !m.alive() && chosen(m.name) })
	}
}

// Untidy reports whether Tidy has anything to do.
func (s *Set) Untidy(scope Scope) bool {
	return scope&Waiting != 0 && len(s.waiting) > 0 || scope&Crowds != 0 && slices.ContainsFunc(s.rules.Kinds, s.crowded) || scope&Outworn != 0 && (len(s.outworn()) > 0 || s.wantsReserve())
}

func (s *Set) crowded(kind *Kind) bool { return len(s.loose[kind]) >= kind.Loose }

// outworn returns the bundles to be rewritten, the most pressing first.
func (s *Set) outworn() (chosen []*bundle) {
	type sparse struct {
		*bundle
		used, taken int
	}
	var candidates []sparse
	var renamed []*bundle
	used, taken := 0, 0
	for _, b := range s.bundles {
		c := sparse{b, b.bytes, (b.bytes + blockBytes - 1) / blockBytes * blockBytes}
		for gone := b.dead; gone != 0; gone &= gone - 1 {
			c.used -= b.members[bits.TrailingZeros64(gone)].bytes()
		}
		switch used, taken = used+c.used, taken+c.taken; {
		case b.erase:
			chosen = append(chosen, b)
		case b.renamed:
			renamed = append(renamed, b)
		case c.taken-c.used > c.taken/wastedPart:
			candidates = append(candidates, c)
		}
	}
	if taken-used > taken/wastedPart+slackBytes {
		slices.SortStableFunc(candidates, func(a, b sparse) int { return cmp.Compare(int64(a.used)*int64(b.taken), int64(b.used)*int64(a.taken)) })
		for _, c := range candidates {
			chosen = append(chosen, c.bundle)
		}
	}
	return append(chosen, renamed...)
}

// Tidy moves a bounded part of the files in its scope, most into new bundles. None changes its name or content.
//
// It returns the files that stand in its way: they cannot be read, or are all that a bundle holds for which a full disk has no room.
func (f Folder) Tidy(scope Scope) (obstacles []string, err error) {
	var outworn []*bundle
	most := int(min(max(f.Space().Bytes/maxBytes/2, 1), maxTidied))
	if scope&Outworn != 0 {
		outworn = f.set.outworn()
		outworn = outworn[:min(len(outworn), maxTidied)]
	}
	for _, kind := range f.set.rules.Kinds {
		var names, first []string
		for _, b := range outworn {
			for _, m := range b.members {
				if b.kind == kind && m.alive() {
					names = append(names, m.name)
				}
			}
			if first == nil {
				first = names
			}
		}
		if scope&Crowds != 0 && f.set.crowded(kind) {
			names = append(names, slices.Sorted(maps.Keys(f.set.loose[kind]))...)
		}
		files, unreadable, readErr := f.gather(names, most*maxBytes)
		moveErr := f.move(kind, files)
		if disk.IsFull(moveErr) && kind.Erase && len(first) > 0 && f.spendReserve() {
			moveErr = f.move(kind, files)
		}
		if obstacles, err = append(obstacles, unreadable...), errors.Join(err, readErr, moveErr); disk.IsFull(moveErr) {
			obstacles = append(obstacles, first...)
		}
	}
	if scope&Waiting != 0 {
		err = errors.Join(err, f.writeOut(slices.Sorted(maps.Keys(f.set.waiting))...))
	}
	if len(outworn) > 0 {
		err = errors.Join(err, f.SyncDir())
	}
	f.keepReserve()
	return obstacles, err
}

// gather reads files up to so many bytes. A loose one that cannot be read stays loose for good.
func (f Folder) gather(names []string, bytes int) (files []content, unreadable []string, failure error) {
	for _, name := range names {
		data, err := f.ReadFile(name)
		switch m := f.set.members[name]; {
		case m == nil && (disk.IsGone(err) || len(data) > MaxMemberBytes):
			f.set.forgetLoose(name)
		case err != nil:
			if failure = err; disk.IsGone(err) {
				unreadable = append(unreadable, name)
			}
		default:
			files = append(files, content{name, data})
		}
		if bytes -= len(data); bytes <= 0 {
			break
		}
	}
	return files, unreadable, failure
}

// move puts files into new bundles, and gives up their old places once those are durable.
func (f Folder) move(kind *Kind, files []content) error {
	if len(files) == 0 {
		return nil
	}
	s := f.set
	bundles, err := f.write(kind, files)
	if err == nil {
		err = f.syncNames()
	}
	if s.bundles = append(s.bundles, bundles...); err != nil {
		for _, b := range bundles {
			b.dead = 1<<len(b.members) - 1
			s.noteDeaths(b)
		}
		return err
	}
	for _, b := range bundles {
		for _, m := range b.members {
			wasLoose := !s.Has(m.name)
			if s.place(m.name, m); !wasLoose {
				continue
			}
			if removeErr := f.FS.Remove(m.name); removeErr == nil || errors.Is(removeErr, fs.ErrNotExist) {
				s.forgetLoose(m.name)
			} else {
				err = removeErr
				s.place(m.name, nil)
			}
		}
	}
	return errors.Join(err, f.file())
}

// write returns the bundles that have taken their names, even if it fails.
func (f Folder) write(kind *Kind, files []content) (named []*bundle, err error) {
	var bundles []*bundle
	var drafts []string
	for len(files) > 0 && err == nil {
		count := 1
		for bytes := len(files[0].data); count < min(len(files), maxMembers) && bytes+len(files[count].data) <= maxBytes; count++ {
			bytes += len(files[count].data)
		}
		f.set.number++
		b, parts := compose(f.set.number, kind, files[:count])
		bundles, drafts, files = append(bundles, b), append(drafts, draftName(len(drafts))), files[count:]
		err = f.WriteParts(drafts[len(drafts)-1], parts)
	}
	if err == nil {
		err = f.FS.SyncEach(drafts)
	}
	for n, b := range bundles {
		if err == nil {
			err = f.FS.Rename(drafts[n], b.file)
		}
		if err == nil {
			named = append(named, b)
		} else {
			_ = f.FS.Remove(drafts[n]) // the next use replaces it otherwise
		}
	}
	return named, err
}
