package blackbox

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	auditor    = -1000 // a client whose reads carry the highest version that the audit has seen
	auditTries = 4
	auditTime  = 60 * second // after this the audit's reads of own items no longer wait, so that a jammed district still gets its verdict
)

func (c *client) eachDevice(do func(device int)) {
	var all sync.WaitGroup
	for device := range c.urls {
		all.Go(func() { do(device) })
	}
	all.Wait()
}

// insist reads until a version comes, or the item is plainly unknown. A miss that is told early does not use up its try's time.
func (c *client) insist(kind string, device, item int) (x *Exchange, body []byte) {
	for range auditTries {
		if x != nil {
			c.sleepUntil(x.Sent + x.Wait)
		}
		x = &Exchange{Kind: kind, Method: http.MethodGet, Client: auditor, Device: device, Item: item, Wait: defaultWait}
		if c.now() > c.record.AuditAt+auditTime && c.record.Items[item].Owner == device {
			x.Wait = 0
		}
		if body = c.read(x); x.servedVersion() || x.Reason == "unknown-item" {
			break
		}
	}
	return x, body
}

// survey reads each existing item from its owner, and keeps the bodies that will be edited.
func (a *author) survey() map[int]Entry {
	first := map[int]Entry{}
	a.eachDevice(func(device int) {
		for number, item := range a.record.Items {
			if item.Owner == device && item.Exists {
				x, body := a.insist(kindSurvey, device, number)
				a.remember(x, body)
				a.drafts.Lock()
				first[number] = Entry{Item: number, Version: x.Version, Bytes: len(body), Type: x.Content.Type, Place: x.Content.Place}
				if _, edited := a.bodies[number]; edited {
					a.bodies[number] = body
				}
				a.drafts.Unlock()
			}
		}
	})
	return first
}

// audit asks every device for its catalog, its own items and what it has displaced. Each device also
// shows what it has of the written items that it has read, and reads one note from afar.
func (c *client) audit(p *plan, first map[int]Entry) {
	written, read := map[int]bool{}, map[[2]int]bool{}
	for _, w := range p.written {
		written[w.request.Item] = true
	}
	for _, s := range p.steps {
		if written[s.request.Item] {
			read[[2]int{s.request.Device, s.request.Item}] = true
		}
	}
	c.eachDevice(func(device int) {
		x, entries, cursor := c.list(device, "")
		x.Kind = kindCatalog
		x.setDifference(first, entries)
		c.askDisplaced(device)
		for number, item := range p.Items {
			if item.Owner == device {
				c.insist(kindRead, device, number)
			} else if read[[2]int{device, number}] {
				c.read(&Exchange{Kind: kindRead, Method: http.MethodGet, Device: device, Item: number, NoFloor: true, OlderOK: number%2 == 0})
			}
		}
		c.watchForeign((device+1)%len(c.urls), cursor)
	})
	c.eachDevice(func(device int) { c.insist(kindRead, device, p.notes[(device+len(c.urls)/2)%len(c.urls)][0]) })
	for _, device := range p.keepers {
		c.keep(device, http.MethodGet)
	}
	if p.crew != nil {
		c.askCrew(p.crew)
	}
}

func (c *client) askDisplaced(device int) {
	var status struct{ Displaced []line }
	x := inquiry(kindStatus, device)
	c.ask(x, "/v1/status", &status)
	x.Entries = c.entries(x, status.Displaced)
	for _, e := range x.Entries {
		x := inquiry(kindDisplaced, device)
		x.Item, x.Version = e.Item, e.Version
		_, body := c.send(x, fmt.Sprintf("/v1/displaced/%s?version=%d", c.itemPath(e.Item), e.Version), http.Header{}, nil)
		x.Content = contentOf(body, "", "")
	}
}

// watchForeign records, as the reason, the first event that another device's cursor brings.
func (c *client) watchForeign(device int, cursor string) {
	x := inquiry(kindReset, device)
	x.Sent, x.Status = c.now(), http.StatusOK
	stream, stop := context.WithTimeout(context.Background(), time.Duration(watchGrace)*time.Millisecond)
	defer stop()
	c.watch(stream, device, cursor, func(event string, _ []byte) {
		if x.Reason == "" {
			x.Reason = event
		}
		stop()
	})
	x.End = c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.record.Exchanges = append(c.record.Exchanges, x)
}

// namesIn returns the names of a folder's files, and of the members that its bundles still have.
func namesIn(folder string) (names []string, err error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		var number, checksum, gone uint64
		if _, bad := fmt.Sscanf(file.Name(), "%d-%x_%x", &number, &checksum, &gone); bad != nil || !strings.HasSuffix(file.Name(), ".bundle") {
			names = append(names, file.Name())
			continue
		}
		content, unreadable := os.ReadFile(filepath.Join(folder, file.Name()))
		if errors.Is(unreadable, fs.ErrNotExist) { // the device has just renamed it
			return namesIn(folder)
		}
		err = errors.Join(err, unreadable)
		table, _, _ := strings.Cut(string(content), "\n\n")
		for n, line := range strings.Split(table, "\n") {
			if name, _, _ := strings.Cut(line, " "); gone>>n&1 == 0 {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err // one that is being moved is in two places
}

// listFiles notes the bodies in the devices' folders, from their documented names.
func (r *Record) listFiles(folders []string) (err error) {
	numbers := map[string]int{}
	for number, item := range r.Items {
		sum := sha256.Sum256([]byte(r.Devices[item.Owner] + "/" + item.Name))
		numbers[hex.EncodeToString(sum[:8])] = number
	}
	for device, folder := range folders {
		names, unreadable := namesIn(folder)
		err = errors.Join(err, unreadable)
		for _, name := range names {
			key, rest, _ := strings.Cut(name, "_")
			if item, isBody := numbers[key]; isBody {
				f := File{Device: device, Item: item}
				var savedMs int64
				if _, bad := fmt.Sscanf(rest, "%d_%d_%d.%s", &f.Version, &f.Bytes, &savedMs, &f.Role); bad != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", name, bad))
				}
				r.Files = append(r.Files, f)
			}
		}
	}
	return err
}
