package identity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// An incident's folder records each key that was issued, and each that was revoked, in a file that holds the device's
// name. The file is called after the name's ID and the generation, and is never changed.
const (
	devicesFolder = "devices"
	revokedFolder = "revoked"
)

var recordName = regexp.MustCompile(`^[0-9a-f]{8}(\.[0-9]+)?$`)

// Reasons why a name is refused.
var (
	ErrTaken       = errors.New("name taken")
	ErrUnknownName = errors.New("no such device")
	ErrNotRevoked  = errors.New("not revoked")
	ErrReplaced    = errors.New("nothing was revoked")
)

// LoadIncident reads the keys that Incident.Save wrote into dir, and what has been revoked since.
func LoadIncident(dir string) (*Incident, error) {
	file, err := readKeyFile(filepath.Join(dir, incidentFileName), incidentKind)
	if err != nil {
		return nil, err
	}
	incident, err := incidentFrom(file.Incident, file.SigningKey, [32]byte(file.RadioKey))
	if err != nil {
		return nil, err
	}
	revoked, err := readRecords(filepath.Join(dir, revokedFolder))
	if len(revoked) > 0 {
		_, err = incident.Revoke(revoked...)
	}
	return incident, err
}

// EnrollInto enrols a device in the incident kept in dir, and writes its
// identity to path. It refuses a taken name (ErrTaken) and an existing file
// (fs.ErrExist), and then changes nothing.
func EnrollInto(dir, device, path string, random io.Reader) (*Identity, error) {
	return issue(dir, device, path, random, func(id *Identity, issued []string) error {
		if id.Generation() > 1 && count(issued, device) < id.Generation() {
			return fmt.Errorf("%w: %q is revoked; --replace enrols a replacement, which takes over its items", ErrTaken, device)
		}
		if err := checkSite(issued, item.SiteOf(device)); err != nil {
			return err
		}
		for _, other := range issued {
			switch {
			case other == device:
				return fmt.Errorf("%w: %q is already enrolled", ErrTaken, device)
			case looksOf(other) == looksOf(device):
				return fmt.Errorf("%w: %q differs from the enrolled %q only by case, spaces or Unicode form; choose another", ErrTaken, device, other)
			case item.IDOf(other) == id.DeviceID:
				return fmt.Errorf("%w: %q would have the same ID on the air as %q; choose another", ErrTaken, device, other)
			}
		}
		return nil
	})
}

// checkSite refuses a second spelling of a site, since devices compare sites byte by byte.
func checkSite(issued []string, site string) error {
	known := []string{item.AllSites}
	for _, other := range issued {
		known = append(known, item.SiteOf(other))
	}
	at := slices.IndexFunc(known, func(other string) bool { return looksOf(other) == looksOf(site) })
	if site != "" && at >= 0 && !slices.Contains(known, site) {
		return fmt.Errorf("%w: the site %q differs from %q only by case, spaces or Unicode form; spell it the same", ErrTaken, site, known[at])
	}
	return nil
}

// ReplaceInto is EnrollInto for the replacement of a revoked device. Each revocation allows one.
func ReplaceInto(dir, device, path string, random io.Reader) (*Identity, error) {
	return issue(dir, device, path, random, func(id *Identity, issued []string) error {
		if count(issued, device) >= id.Generation() {
			return fmt.Errorf("%w: %q has a valid key; \"cairn revoke\" comes first", ErrNotRevoked, device)
		}
		return checkEnrolled(issued, device)
	})
}

func issue(dir, device, path string, random io.Reader, check func(id *Identity, issued []string) error) (*Identity, error) {
	incident, issued, err := openRegister(dir)
	if err != nil {
		return nil, err
	}
	id, err := incident.Enroll(device, random)
	if err != nil {
		return nil, err
	}
	if err := check(id, issued); err != nil {
		return nil, err
	}
	record, err := writeRecord(filepath.Join(dir, devicesFolder), device, id.Generation())
	if err != nil {
		return nil, err
	}
	if err := id.Save(path); err != nil {
		return nil, errors.Join(err, os.Remove(record))
	}
	return id, nil
}

// RevokeInto revokes devices in the incident kept in dir, and writes all that it has revoked to path. Each is a name,
// or NAME/GENERATION. If it fails, it changes nothing.
func RevokeInto(dir string, devices []string, path string) (_ Revocation, err error) {
	incident, issued, err := openRegister(dir)
	if err != nil {
		return Revocation{}, err
	}
	var records []string
	defer func() {
		for _, record := range records {
			if err != nil {
				err = errors.Join(err, os.Remove(record))
			}
		}
	}()
	for _, text := range devices {
		device, generation, err := incident.meantBy(text, issued)
		if err != nil {
			return Revocation{}, err
		}
		if generation > count(issued, device) {
			record, err := writeRecord(filepath.Join(dir, devicesFolder), device, generation)
			if err != nil {
				return Revocation{}, err
			}
			records, issued = append(records, record), append(issued, device)
		}
		earlier, _ := incident.Revocation.Find(device)
		if earlier.Generation >= generation {
			continue
		}
		if _, err := incident.Revoke(device); err != nil {
			return Revocation{}, err
		}
		record, err := writeRecord(filepath.Join(dir, revokedFolder), device, earlier.Generation+1)
		if err != nil {
			return Revocation{}, err
		}
		records = append(records, record)
	}
	if len(incident.Revocation.Revoked) == 0 {
		return Revocation{}, fmt.Errorf("%w: name the lost device, since none has been revoked yet", ErrUnknownName)
	}
	for _, r := range incident.Revocation.Revoked {
		if count(issued, r.Device) <= r.Generation {
			incident.Revocation.Unreplaced = append(incident.Revocation.Unreplaced, r.Device)
		}
	}
	return incident.Revocation, incident.SaveRevocation(path)
}

// meantBy finds the key that NAME or NAME/GENERATION stands for. While a replacement is valid, the name
// alone could mean it or the lost device, and either guess does harm.
func (in *Incident) meantBy(text string, issued []string) (device string, generation int, err error) {
	device, number, numbered := strings.Cut(text, "/")
	if err := checkEnrolled(issued, device); err != nil {
		return "", 0, err
	}
	latest := count(issued, device)
	earlier, _ := in.Revocation.Find(device)
	if !numbered && latest > 1 && earlier.Generation < latest {
		return "", 0, fmt.Errorf("%w: %q is revoked already, and has a replacement. Leave it out, since the file lists it anyway. If the replacement is lost too, write %q",
			ErrReplaced, device, fmt.Sprint(device, "/", latest))
	} else if !numbered {
		return device, latest, nil
	}
	// An older copy of the folder lacks a replacement that has been enrolled since, but derives the same key.
	if generation, err = strconv.Atoi(number); err != nil || generation < 1 || generation > max(latest, earlier.Generation+1) {
		return "", 0, fmt.Errorf("%w: %q; the latest generation of %q is %d", ErrUnknownName, text, device, latest)
	}
	return device, generation, nil
}

// openRegister also returns a name for each key that has been issued.
func openRegister(dir string) (incident *Incident, issued []string, err error) {
	if incident, err = LoadIncident(dir); err == nil {
		issued, err = readRecords(filepath.Join(dir, devicesFolder))
	}
	return incident, issued, err
}

func checkEnrolled(issued []string, device string) error {
	if slices.Contains(issued, device) {
		return nil
	}
	if at := slices.IndexFunc(issued, func(other string) bool { return looksOf(other) == looksOf(device) }); at >= 0 {
		return fmt.Errorf("%w: %+q is not enrolled, but %+q is", ErrUnknownName, device, issued[at])
	}
	return fmt.Errorf("%w: %q is not enrolled in this incident", ErrUnknownName, device)
}

func count(names []string, device string) (n int) {
	for _, name := range names {
		if name == device {
			n++
		}
	}
	return n
}

// looksOf is the same for names that a person would take for one.
func looksOf(device string) string {
	visible := strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Variation_Selector) {
			return -1
		}
		return r
	}, item.Fold(device))
	return item.Fold(visible) // an accent may now have a letter to join
}

func recordID(device string) string { return fmt.Sprintf("%08x", uint32(item.IDOf(device))) }

func writeRecord(folder, device string, generation int) (path string, err error) {
	if path = filepath.Join(folder, recordID(device)); generation > 1 {
		path += fmt.Sprint(".", generation)
	}
	if err := disk.MakeFolder(folder); err != nil {
		return "", err
	}
	return path, createPrivate(path, []byte(device))
}

// readRecords passes over what a file manager has left in the folder, but not over a damaged record.
func readRecords(folder string) (devices []string, err error) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !recordName.MatchString(entry.Name()) {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		device, err := readRecord(path)
		if err != nil {
			return nil, err
		}
		if !strings.HasPrefix(entry.Name(), recordID(string(device))) {
			return nil, fmt.Errorf("%s is damaged: it must hold a device's name and nothing else", path)
		}
		devices = append(devices, string(device))
	}
	return devices, nil
}

// readRecord waits for an empty one, which another enrolment may just be writing. Only making it under its own name keeps two from taking that.
func readRecord(path string) ([]byte, error) {
	const patience = 2 * time.Second
	for began := time.Now(); ; time.Sleep(patience / 100) {
		if device, err := os.ReadFile(path); err != nil || len(device) > 0 || time.Since(began) > patience {
			return device, err
		}
	}
}
