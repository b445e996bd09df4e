package tak

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// A data package is the item packagePrefix+HASH/FILE, and packagePrefix+HASH says in its type whether searches list it.
// They lie apart from the events, which every device keeps: a package crosses the air only for a client that is to get it.
const (
	packagePrefix   = "tak-packages/"
	packageType     = "application/zip"
	maxPackageBytes = 16 << 20
	maxFileBytes    = 150 // of its file's name
	listedType      = "text/plain; tool=public"
	unlistedType    = "text/plain; tool=private"
	// packagesAtOnce is how many may be in memory for uploads, for downloads, and for offers.
	packagesAtOnce = 2
)

var (
	packageName = regexp.MustCompile(`^` + packagePrefix + `([0-9a-f]{64})(?:/(.+))?$`)

	errUnknownPackage = errors.New("this device knows of no such package; it may be deleted, or still in the outbox of its sender's device")
)

func hashOf(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

// stored is an item under packagePrefix, in the catalog or the outbox.
type stored struct {
	client.Item
	hash, file string // file is empty in the item that says whether it is listed
	queued     uint64 // its ID in the outbox
}

// storedAs lists the items whose hashes start so: those at hand first. An item's last waiting write takes its place.
func (s *Server) storedAs(ctx context.Context, hash string) (all []stored, _ error) {
	add := func(it client.Item, queued uint64) {
		if parts := packageName.FindStringSubmatch(it.Name); parts != nil && strings.HasPrefix(parts[1], hash) {
			all = append(all, stored{it, parts[1], parts[2], queued})
		}
	}
	// The outbox comes first: a write that has left it by now is in the catalog.
	queued, err := s.device.Outbox(ctx)
	if err != nil {
		return nil, err
	}
	waits := map[itemID]bool{}
	for _, w := range slices.Backward(queued) {
		if id := (itemID{w.Owner, w.Name}); w.State == schema.StateWaiting && !waits[id] {
			if waits[id] = true; !w.Delete {
				add(client.Item{Owner: w.Owner, Name: w.Name, Type: w.Type, Bytes: w.Bytes, AgeMs: w.AgeMs, AgeAtLeast: w.AgeAtLeast, Held: true}, w.ID)
			}
		}
	}
	for page, err := range s.device.List(ctx, client.Query{Filter: client.Filter{Prefix: packagePrefix + hash}}) {
		if err != nil {
			return nil, err
		}
		for _, it := range page.Items {
			if !waits[itemID{it.Owner, it.Name}] {
				it.Held = it.HeldVersion != 0 // a package that is uploaded again has the same bytes
				add(it, 0)
			}
		}
	}
	far := map[bool]int{false: 1}
	slices.SortStableFunc(all, func(a, b stored) int { return far[a.Held] - far[b.Held] })
	return all, nil
}

// copiesOf lists the items that have a package's bytes. There is at least one, or else an error.
func (s *Server) copiesOf(ctx context.Context, hash string) ([]stored, error) {
	if !packageName.MatchString(packagePrefix + hash) {
		return nil, errUnknownPackage
	}
	all, err := s.storedAs(ctx, hash)
	if all = slices.DeleteFunc(all, func(p stored) bool { return p.file == "" }); len(all) == 0 {
		return nil, cmp.Or(err, errUnknownPackage)
	}
	return all, nil
}

// owns reports whether a copy is this device's to send. Another owner's may be deleted beyond a split, and is evicted like any copy.
func (s *Server) owns(p stored) bool { return p.Owner == s.self && p.Held }

// readPackage returns only bytes that have the hash, since any device can write under any name.
func (s *Server) readPackage(ctx context.Context, hash string) (body []byte, _ error) {
	copies, err := s.copiesOf(ctx, hash)
	for _, p := range copies {
		if p.queued != 0 {
			body, err = s.device.QueuedBody(ctx, p.queued)
		}
		if p.queued == 0 || err != nil { // it may have left the outbox just now
			var got client.Version
			got, err = s.device.Get(ctx, p.Owner, p.Name, client.ReadOptions{OlderOK: p.Held})
			body = got.Body
		}
		if err == nil && hashOf(body) == hash {
			return body, nil
		}
		err = cmp.Or(err, fmt.Errorf("the item of %s does not have the hash in its name", p.Owner))
	}
	return nil, err
}

// writePackage returns once the package is on this device's disk.
func (s *Server) writePackage(ctx context.Context, file string, body []byte) error {
	file = strings.Map(func(r rune) rune {
		if r == '/' || !unicode.IsPrint(r) {
			return '_'
		}
		return r
	}, file)
	file = strings.Trim(strings.ToValidUTF8(file[max(len(file)-maxFileBytes, 0):], ""), ". ")
	_, err := s.device.Put(ctx, packagePrefix+hashOf(body)+"/"+cmp.Or(file, "package.zip"), body, client.WriteOptions{Type: packageType, Queue: true, Wait: client.NoWait})
	return err
}

// checkPackage finds what no receiver could import. It unpacks nothing.
func checkPackage(body []byte, hash string) error {
	if hash != "" && hash != hashOf(body) {
		return errors.New("it does not have the SHA-256 that its sender gave, so it was damaged on its way")
	}
	if _, err := zip.NewReader(bytes.NewReader(body), int64(len(body))); err != nil {
		return errors.New("it is not a whole ZIP file")
	}
	return nil
}

// listedAmong returns one item of each package that searches list: all but those whose last mark may be "private".
func listedAmong(all []stored) (listed []stored) {
	marks := map[string][]stored{}
	for _, p := range all {
		if p.file == "" {
			marks[p.hash] = append(marks[p.hash], p)
		}
	}
	met := map[string]bool{}
	for _, p := range all {
		hides := func(private stored) bool {
			return private.Type == unlistedType && !slices.ContainsFunc(marks[p.hash], func(public stored) bool {
				return public.Type == listedType && !public.AgeAtLeast && millis(private.AgeMs-public.AgeMs) > ageError
			})
		}
		if p.file != "" && !met[p.hash] && !slices.ContainsFunc(marks[p.hash], hides) {
			met[p.hash], listed = true, append(listed, p)
		}
	}
	return listed
}

func (s *Server) setListed(ctx context.Context, hash string, listed bool) error {
	if _, err := s.copiesOf(ctx, hash); err != nil {
		return err
	}
	options := client.WriteOptions{Type: unlistedType, Queue: true, Wait: client.NoWait}
	if listed {
		options.Type = listedType
	}
	_, err := s.device.Put(ctx, packagePrefix+hash, nil, options)
	return err
}
