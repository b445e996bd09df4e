package archive

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

const (
	maxReasons = 10
	// securedAtOnce is as many syncs as a slow card makes well within a request's patience.
	securedAtOnce = 16
)

var (
	errEvicted    = fmt.Errorf("%w: it was evicted for later ones", core.ErrNoRoom)
	errUnbudgeted = errors.New("it is in the folder, but a start with the default --copy-budget would evict as much: start the node with a larger one")
	errShutOut    = fmt.Errorf("%w here: it revokes this very device, which now reaches no other. NOBODY ELSE HAS BEEN TOLD: import it on a sound device", ErrBadFile)
)

// Import gives d each revocation, or each version, in a file. A version that d refuses
// is counted and skipped. If the file turns out bad, the versions before the fault stay.
func Import(r io.Reader, d Device) (schema.Imported, error) {
	file := bufio.NewReader(r)
	if !IsExport(file) {
		return importRevocations(file, d)
	}
	return importVersions(file, d)
}

// IsExport reports whether a file begins as an export does, and consumes none of it.
func IsExport(file *bufio.Reader) bool {
	start, _ := file.Peek(len(magic))
	return string(start) == magic
}

// Restore is Import for a file that a person trusts. It also takes a version of d's own under a key that has
// been revoked, if that is the one in the catalog. So an item outlives the loss of all its holders unchanged.
func Restore(r io.Reader, d Device) (schema.Imported, error) {
	return importVersions(bufio.NewReader(r), d, core.Vouched)
}

// taken is a version that a device had once it was imported.
type taken struct {
	owner, name  string
	version      item.Version
	fresh, news  bool
	bytes        int
	chunkErr     error
	chunksToCome int // in the file
}

func (t taken) key() item.Key { return item.KeyOf(t.owner, t.name) }

// whyLacking says why a device does not have it in the end.
func (t taken) whyLacking() error {
	if t.chunksToCome > 0 {
		return errLacksChunk
	}
	return cmp.Or(t.chunkErr, errEvicted)
}

// importVersions counts a version only if it is on d's disk in the end, and will stay there.
func importVersions(file *bufio.Reader, d Device, flags ...core.ImportFlag) (result schema.Imported, err error) {
	defer d.UseFile()()
	result.Reasons = []string{}
	var all []taken
	contents, err := readVersions(file, d.Identity().IncidentID, func(_ int, head versionHead, sealed []byte, intact bool) error {
		age, flags := head.ageOnImport(d.Wall()), flags
		if age.AtLeast {
			flags = append(slices.Clip(flags), core.AgeAtLeast)
		}
		if head.acceptance != nil && d.IsAccepted(sealed, head.acceptance) {
			flags = append(slices.Clip(flags), core.Accepted)
		}
		news := isNews(d, sealed)
		fresh, err := false, errRecordDamaged
		if intact {
			fresh, err = d.Import(sealed, age.Duration, flags...)
		}
		if head.witnesses != nil {
			d.TakeWitnesses(head.witnesses)
		}
		if isChunk(sealed) { // its version is refused in the end, unless that is whole
			if last := len(all) - 1; last >= 0 && all[last].chunksToCome > 0 {
				t := &all[last]
				t.fresh, t.chunkErr, t.chunksToCome = t.fresh || fresh, cmp.Or(t.chunkErr, err), t.chunksToCome-1
			}
		} else if err != nil {
			result.Refused++
			result.Reasons = addReason(result.Reasons, len(all)+result.Refused, sealed, err)
		} else if s, err := item.Parse(sealed); err == nil {
			all = append(all, taken{s.Owner, s.Name, s.Version, fresh, news, s.Size, nil, len(s.List().Chunks)})
		}
		return nil
	})
	for _, gaps := range contents.Gaps {
		for _, dispute := range gaps.Disputes {
			d.TakeDisplaced(item.KeyOf(dispute.Owner, dispute.Name), dispute.Displaced, dispute.Conflict)
		}
		for _, ended := range gaps.Discards {
			d.TakeDiscard(item.KeyOf(ended.Owner, ended.Name), ended.Displaced)
		}
	}
	var diskErr error
	excess := d.Unbudgeted()
	for some := range slices.Chunk(all, securedAtOnce) {
		if diskErr == nil { // a stalled disk is waited for only once
			diskErr = d.Secure(keysOf(some))
		}
		for _, t := range some {
			why := diskErr
			if why == nil && !d.Has(t.key(), t.version) {
				why = t.whyLacking()
			} else if why == nil && excess > 0 && t.bytes > 0 && t.owner != d.Identity().Device {
				why, excess = errUnbudgeted, excess-int64(t.bytes)
			}
			t.count(&result, why)
		}
	}
	return result, err
}

func isNews(d Device, sealed []byte) bool {
	c, _, err := item.ParseHead(sealed)
	return err == nil && !c.IsChunk() && d.Entry(c.Owner, c.Name).Version < c.Version
}

func keysOf(versions []taken) (keys []item.Key) {
	for _, t := range versions {
		keys = append(keys, t.key())
	}
	return keys
}

func (t taken) count(result *schema.Imported, refusal error) {
	switch {
	case refusal != nil:
		if result.Refused++; len(result.Reasons) < maxReasons {
			result.Reasons = append(result.Reasons, fmt.Sprintf("%s/%s: %v", t.owner, t.name, refusal))
		}
	case t.fresh:
		if result.Fresh++; t.news {
			result.News++
		}
	default:
		result.Known++
	}
}

// importRevocations takes the longest list first, since that may settle a rivalry of the others.
func importRevocations(file io.Reader, d Device) (result schema.Imported, err error) {
	revocations, err := d.Identity().ReadRevocations(file)
	if errors.Is(err, identity.ErrNoRevocation) {
		return result, errNoExport
	} else if err != nil {
		return result, fmt.Errorf("%w: %w", ErrBadFile, err)
	}
	slices.SortStableFunc(revocations, func(a, b identity.Revocation) int { return cmp.Compare(b.Keys(), a.Keys()) })
	result.Reasons = []string{}
	var failures []error
	for _, r := range revocations {
		outcome, err := d.Revoke(r)
		switch {
		case errors.Is(err, core.ErrRivalRevocation):
			failures = append(failures, fmt.Errorf("%w: %w", ErrBadFile, err))
		case d.Identity().RevokedBy(r.List):
			failures = append(failures, errShutOut)
		case err != nil:
			failures = append(failures, fmt.Errorf("the revocation is in force, but a restart would undo it here: %w", err))
		case len(outcome.Replaced) > 0:
			failures = append(failures, stillTrusted(outcome.Replaced))
		}
		if outcome.Fresh {
			result.Fresh++
		} else {
			result.Known++
		}
		result.Revoked = append(result.Revoked, r.Devices()...)
	}
	slices.Sort(result.Revoked)
	result.Revoked = slices.Compact(result.Revoked)
	return result, errors.Join(failures...)
}

func stillTrusted(replaced []string) error {
	return fmt.Errorf("%w in full: its list is in force, but was made before the replacement of a device that it names, or from an older copy of the incident's folder. "+
		`STILL TRUSTED: %s. If that is the lost device, name it so to "cairn revoke"`, ErrBadFile, strings.Join(replaced, " "))
}

// addReason notes why one of the first few versions was refused.
func addReason(reasons []string, record int, sealed []byte, why error) []string {
	if len(reasons) == maxReasons {
		return reasons
	}
	if commit, _, err := item.ParseHead(sealed); err == nil {
		return append(reasons, fmt.Sprintf("%s/%s: %v", commit.Owner, commit.Name, why))
	}
	return append(reasons, fmt.Sprintf("record %d: %v", record, why))
}
