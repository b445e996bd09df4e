package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/client"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

// restorer gives a device the items of an unpacked export.
type restorer struct {
	*restoreOptions
	*session
	folder      *unpacked
	device      client.Status
	incidentKey []byte

	catalog  map[string]client.Item // the device's own items, by name and by its look
	listedAt time.Time
	clocks   map[int]exporterClock // by export, where it can be known
	ahead    writesAhead

	// These are nil until an item is taken over.
	all          map[string][]client.Item // all devices' items and deletions, by the looks of their names
	ownFollowUps map[string][]client.Item // by the look of the name that they follow
	ownRestored  map[string][]client.Item // by their names without numbers
}

// restore first gives the device the versions that it lacks as they were signed, which changes nothing about
// them. What it cannot take so, because it was deleted since or is another's, is saved as a new version.
func (r *restorer) restore() error {
	// A spare that has just started would take its items for unknown.
	status, _, err := pollUntil(r.session, time.Duration(r.wait), func() (client.Status, bool, error) {
		status, err := r.Status(r.ctx)
		return status, !status.Behind, err
	}, func(client.Status) string { return "Waiting for the device's catalog" })
	if err != nil {
		return err
	}
	if status.Behind && (status.Hearing == schema.HearingNeighbours || isLinked(status)) {
		return exitError{exitUnreachable, errors.New("nothing was saved, since the device is still catching up on news: repeat the command, or give a longer --wait")}
	}
	if r.ahead, err = r.writesAhead(); err != nil {
		return err
	}
	if err := r.list(); err != nil {
		return err
	}
	if err := r.timeExport(); err != nil {
		return err
	}
	// A follow-up that is taken over goes by where its item has come to stand, and that may be a follow-up too.
	err = r.giveBack()
	for depth := 0; depth <= r.folder.deepest() && err == nil; depth++ {
		if err = r.saveAll(depth); err == nil {
			err = r.deleteRenamed(depth)
		}
	}
	if err == nil {
		err = r.deleteAgain()
	}
	if slices.ContainsFunc(r.folder.items, func(it *restored) bool { return it.needsBackup }) {
		err = r.awaitBackups(err)
	}
	return err
}

func (r *restorer) list() error {
	r.catalog, r.listedAt = map[string]client.Item{}, time.Now()
	for page, err := range r.List(r.ctx, client.Query{Filter: client.Filter{Owner: client.Me, Prefix: r.Prefix}, BelowFloors: true}) {
		if err != nil {
			return err
		}
		for _, listed := range page.Items {
			if _, taken := r.catalog[item.Look(listed.Name)]; !taken {
				r.catalog[item.Look(listed.Name)] = listed
			}
			r.catalog[listed.Name] = listed
		}
	}
	return nil
}

// listed returns the item that a read of this name finds, or one with no version.
func (r *restorer) listed(name string) client.Item {
	if listed, exact := r.catalog[name]; exact {
		return listed
	}
	return r.catalog[item.Look(name)]
}

// giveBack also offers what the device lists as held, which mends a body that it has yet to find damaged.
func (r *restorer) giveBack() error {
	var lacked []*restored
	var readErr error
	answer, err := r.send(func(yield func(archive.Entry, *item.Sealed) bool) {
		readErr = r.folder.each(r.ctx, func(it *restored, e archive.Entry, body []byte) error {
			listed := r.listed(it.Name)
			if e.Owner != r.device.Device || r.ahead.has(it.Name) || listed.Version > e.Version {
				return nil
			}
			// A base may have a later version or a deletion, and the order would hide this one as if it were that.
			if hidden, err := r.hiddenVersion(listed, it.Name); err != nil || hidden == 0 && r.mayBeRetired(listed) {
				return err
			}
			signed := e.Signed(body)
			if signed != nil && (listed.Version < e.Version || !listed.Held) {
				lacked = append(lacked, it)
			}
			if e.Body = body; signed != nil && !yield(e, signed) {
				return io.ErrClosedPipe
			}
			return nil
		})
	})
	r.incidentKey = answer.IncidentKey
	if err = cmp.Or(err, readErr, r.list()); err != nil {
		return err
	}
	for _, it := range lacked {
		if listed := r.listed(it.Name); listed.Version == it.exported && listed.Held && !(r.vouch && listed.Revoked) {
			it.Outcome, it.Version, it.needsBackup = restoreSaved, listed.Version, true
		}
	}
	return nil
}

func (r *restorer) send(versions func(yield func(archive.Entry, *item.Sealed) bool)) (client.Restored, error) {
	source, sink := io.Pipe()
	var packer errgroup.Group
	packer.Go(func() error { return sink.CloseWithError(archive.Repack(sink, r.device.IncidentID, versions)) })
	metered, stop := r.meter(source, "Given back")
	defer stop()
	result, err := r.Restore(r.ctx, metered)
	return result, cmp.Or(err, source.Close(), packer.Wait())
}

// awaitBackups waits for as long as the versions that were given back go on finding second holders, unless restoring has failed.
func (r *restorer) awaitBackups(failure error) error {
	// A device first asks its neighbours for copies, and lets a refused body rest.
	patience := time.Duration(r.wait) + 15*time.Second
	left, movedAt := -1, time.Now()
	_, _, err := pollUntil(r.session, schema.MaxRepeatAfter, func() (int, bool, error) {
		result, err := r.send(func(func(archive.Entry, *item.Sealed) bool) {})
		if err == nil && result.WithoutBackup != left {
			left, movedAt = result.WithoutBackup, time.Now()
		}
		return left, left == 0 || failure != nil || time.Since(movedAt) > patience, err
	}, func(left int) string { return formatCount(left, "item") + " still on this device only" })
	err = cmp.Or(err, r.list())
	left = 0
	for _, it := range r.folder.items {
		if !it.needsBackup {
			continue
		}
		listed := r.listed(it.Name)
		if it.deletion && err == nil { // which no listing has
			listed, err = r.Entry(r.ctx, client.Me, it.Name)
		}
		if listed.Version == 0 || listed.OneHolder {
			it.Outcome, left = oneHolder, left+1
		}
	}
	if left == 0 {
		return cmp.Or(failure, err)
	}
	return cmp.Or(failure, err, error(exitError{exitUnconfirmed,
		fmt.Errorf("%s not on two disks so far; the device goes on trying, and \"cairn status\" says what is in the way", formatCount(left, "item"))}))
}

func (r *restorer) saveAll(depth int) error {
	var done atomic.Int64
	r.all = nil
	defer showWaiting(r.rawLog, func() string { return fmt.Sprintf("%d of up to %d items", done.Load(), len(r.folder.items)) })()
	batch := newWriteBatch(r.ctx)
	err := r.folder.each(batch.failed, func(it *restored, e archive.Entry, body []byte) error {
		if depthOf(e.Name) != depth {
			return nil
		}
		if err := r.settleName(it, e); err != nil || it.Outcome != notTried {
			return err
		}
		e.Name, it.disputed = it.Name, e.Disputed
		return batch.start(len(body), func() (err error) {
			if it.Outcome, err = r.save(it, e, body); err != nil {
				return fmt.Errorf("%s: %w", it.Name, err)
			}
			done.Add(1)
			return nil
		})
	})
	return cmp.Or(goOnFrom(batch.wait()), err)
}

func (r *restorer) save(it *restored, e archive.Entry, body []byte) (outcome string, _ error) {
	listed := r.listed(it.Name)
	same, err := r.isSame(listed, e, body)
	if errors.Is(err, client.ErrUnreachable) {
		listed, same, err = r.judgeUnread(listed, e, body)
	}
	if it.Was != "" && !repeats(listed, e) { // alike bytes may be another record's, and an earlier export would write over them
		same = false
	}
	if err == nil && same && !listed.Held && listed.Reach != schema.OutOfReach {
		listed, err = r.fetch(listed)
	}
	switch {
	case err != nil:
		return restoreFails, err
	case r.ahead.has(it.Name) && !r.overwrite:
		return exists, nil
	case r.ahead.has(it.Name), listed.Version == 0, same && listed.Reach == schema.OutOfReach, same && listed.Revoked && r.vouch:
	case same:
		it.needsBackup = listed.Held && listed.OneHolder
		return unchanged, nil
	case r.overwrite, it.Was != "" && replaces(e, listed):
	case listed.Reach == schema.OutOfReach:
		return unreachable, nil
	default:
		return exists, nil
	}
	hidden, err := r.hiddenVersion(listed, it.Name)
	if err != nil {
		return restoreFails, err
	} else if hidden == e.Version && hidden != 0 && !r.overwrite {
		return retired, nil
	}
	options := r.optionsFor(e, listed, same)
	written, err := r.Put(r.ctx, it.Name, body, options)
	if errors.Is(err, client.ErrConditionFailed) && r.mayBeRetired(listed) {
		if !r.overwrite {
			return exists, nil
		}
		options.IfAbsent = false
		if options.IfVersion, err = r.Tip(r.ctx, it.Name); err == nil { // a base may just have brought it back
			written, err = r.Put(r.ctx, it.Name, body, options)
		}
	}
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Kind == schema.Queued && !r.overwrite {
		return exists, nil
	} else if refused && refusal.Reason == schema.ReasonDamaged {
		return badFile, nil
	} else if err != nil {
		return restoreFails, err
	}
	it.Written, it.Vouched = written, isRevoked(e)
	return restoreSaved, nil
}

// mayBeRetired reports whether an item that is not listed may exist even so.
func (r *restorer) mayBeRetired(listed client.Item) bool {
	return listed.Version == 0 && r.device.Retirement != nil
}

// hiddenVersion returns the retired version or deletion that the device has of such an item, or 0.
func (r *restorer) hiddenVersion(listed client.Item, name string) (uint64, error) {
	if !r.mayBeRetired(listed) || r.ahead.has(name) {
		return 0, nil
	}
	return r.Tip(r.ctx, name)
}

// judgeUnread asks the catalog whether a held version that could not be read was damaged. Doubt and the user's floor refuse
// sound ones too, and to sign such a one again would lift it above later edits.
func (r *restorer) judgeUnread(listed client.Item, e archive.Entry, body []byte) (_ client.Item, same bool, _ error) {
	unread := listed
	unread.Held = false
	same, _ = r.isSame(unread, e, body) // which reads nothing then
	now, err := r.Entry(r.ctx, client.Me, listed.Name)
	if now.Version == listed.Version {
		listed.Held, listed.Reach = now.Held, now.Reach
	}
	return listed, same, err
}

// fetch asks for a version that the device lacks, since its reach is only a hint that another has the bytes.
func (r *restorer) fetch(listed client.Item) (client.Item, error) {
	const patience = 15 * time.Second // a read that waits 5 s or less is refused at once on busy air
	_, err := r.unseen.Get(r.ctx, client.Me, listed.Name, client.ReadOptions{Wait: patience})
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Reason == core.NoHolder {
		listed.Reach, err = schema.OutOfReach, nil
	}
	return listed, err
}

// isSame reports whether the item's version is the entry's, or a later one that says the same.
func (r *restorer) isSame(listed client.Item, e archive.Entry, body []byte) (bool, error) {
	switch {
	case listed.Name != e.Name || listed.Bytes != len(body):
		return false, nil
	case listed.Version == e.Version && !listed.Held:
		return true, nil
	case listed.Version == e.Version: // it is read, since only that shows that the bytes are sound
	case e.Owner == r.device.Device && isBefore(listed, e): // whatever it says, an edit between the two would go on top of it
		return false, nil
	case listed.Type != e.Type || listed.Urgent != e.Urgent && e.Commit != nil ||
		whereabouts.FromDegrees(listed.Place, listed.Extent) != whereabouts.FromDegrees(e.Place, e.Extent):
		return false, nil
	case !listed.Held:
		return repeats(listed, e), nil
	}
	old, err := r.Get(r.ctx, client.Me, e.Name, client.ReadOptions{Wait: client.NoWait})
	return bytes.Equal(old.Body, body), err
}

// repeats reports whether an item has been restored from an entry.
func repeats(listed client.Item, e archive.Entry) bool {
	return listed.SameAs != nil && listed.SameAs.Version == firstOf(e).Version
}

// firstOf names the version that an entry's follow-ups are about.
func firstOf(e archive.Entry) *client.SameAs {
	return cmp.Or(e.SameAs, &client.SameAs{Version: e.Version})
}

func (r *restorer) optionsFor(e archive.Entry, listed client.Item, same bool) client.WriteOptions {
	options := client.WriteOptions{
		Place: e.Place, NoPlace: e.Place == nil, Extent: e.Extent, NoExtent: e.Extent == nil,
		Type: e.Type, Urgent: e.Urgent, Preview: e.Preview, IfAbsent: listed.Version == 0, Wait: r.wait.option(),
	}
	if listed.Name == e.Name { // a condition would have it write over a look-alike
		options.IfVersion = listed.Version
	}
	age := r.ageOf(e)
	if same { // the catalog knows it better than the file does
		options.Urgent = listed.Urgent
		e.Version, e.SameAs = listed.Version, listed.SameAs
		age = archive.Age{Duration: time.Duration(listed.AgeMs)*time.Millisecond + time.Since(r.listedAt), AtLeast: listed.AgeAtLeast}
	}
	if e.Version != 0 {
		options.SameAs, options.Age, options.AgeAtLeast = firstOf(e), age.Duration, age.AtLeast
		options.Restores, options.RestoresCommit = e.Version, e.Commit
	}
	return options
}
