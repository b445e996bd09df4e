package identity

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/item"
)

const (
	incidentFileName = "incident.json"
	devicesFolder    = "devices" // a file for each ID that is taken, holding the name

	incidentKind = "cairn incident 1"
	identityKind = "cairn identity 1"
	maxFileBytes = 16 << 10
)

// ErrTaken means that a device's name, or the ID that it maps to, is already enrolled.
var ErrTaken = errors.New("name taken")

// keyFile is an incident or an identity as JSON.
type keyFile struct {
	Kind        string `json:"kind"`
	Incident    string `json:"incident"`
	Device      string `json:"device,omitempty"`
	SigningKey  []byte `json:"signing_key"`
	RadioKey    []byte `json:"radio_key"`
	IncidentKey []byte `json:"incident_public_key,omitempty"`
	Certificate []byte `json:"certificate,omitempty"`
}

// Save writes the incident's keys into dir, for this user alone. If there are
// keys already, the error wraps fs.ErrExist.
func (in *Incident) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file := keyFile{Kind: incidentKind, Incident: in.Name, SigningKey: in.key.Seed(), RadioKey: in.radioKey[:]}
	return file.create(filepath.Join(dir, incidentFileName))
}

// LoadIncident reads the keys that Incident.Save wrote into dir.
func LoadIncident(dir string) (*Incident, error) {
	file, err := readKeyFile(filepath.Join(dir, incidentFileName), incidentKind)
	if err != nil {
		return nil, err
	}
	return incidentFrom(file.Incident, file.SigningKey, [32]byte(file.RadioKey))
}

// EnrollInto enrols a device in the incident kept in dir, and writes its
// identity to path. It refuses a taken name (ErrTaken) and an existing file
// (fs.ErrExist), and then changes nothing.
func EnrollInto(dir, device, path string, random io.Reader) (*Identity, error) {
	incident, err := LoadIncident(dir)
	if err != nil {
		return nil, err
	}
	id, err := incident.Enroll(device, random)
	if err != nil {
		return nil, err
	}
	claim, err := claimName(filepath.Join(dir, devicesFolder), device)
	if err != nil {
		return nil, err
	}
	if err := id.Save(path); err != nil {
		return nil, errors.Join(err, os.Remove(claim))
	}
	return id, nil
}

func claimName(folder, device string) (claim string, err error) {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	claim = filepath.Join(folder, fmt.Sprintf("%08x", uint32(item.IDOf(device))))
	if err := createPrivate(claim, []byte(device)); !errors.Is(err, fs.ErrExist) {
		return claim, err
	}
	holder, err := os.ReadFile(claim)
	if err != nil {
		return "", err
	}
	if string(holder) == device {
		return "", fmt.Errorf("%w: %q is already enrolled", ErrTaken, device)
	}
	return "", fmt.Errorf("%w: %q would have the same ID on the air as %q; choose another", ErrTaken, device, holder)
}

// Save writes the identity to path, for this user alone. If the file exists,
// the error wraps fs.ErrExist.
func (id *Identity) Save(path string) error {
	return keyFile{
		Kind: identityKind, Incident: id.Incident, Device: id.Device, SigningKey: id.key.Seed(),
		RadioKey: id.RadioKey[:], IncidentKey: id.incidentKey[:], Certificate: id.certificate[:],
	}.create(path)
}

// Load reads the identity that Identity.Save wrote to path.
func Load(path string) (*Identity, error) {
	file, err := readKeyFile(path, identityKind)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(file.SigningKey)
	if len(file.IncidentKey) != ed25519.PublicKeySize || item.CheckName(file.Incident) != nil ||
		!ed25519.Verify(file.IncidentKey, certified(file.Device, publicOf(key)), file.Certificate) {
		return nil, fmt.Errorf("%s is damaged or was edited: its certificate does not match its names and key", path)
	}
	incidentKey := [32]byte(file.IncidentKey)
	return &Identity{
		Device: file.Device, DeviceID: item.IDOf(file.Device), Incident: file.Incident,
		IncidentID: incidentID(incidentKey), RadioKey: [32]byte(file.RadioKey),
		key: key, certificate: [64]byte(file.Certificate), incidentKey: incidentKey, passed: newMemo(deviceMemoSize),
	}, nil
}

func readKeyFile(path, kind string) (file keyFile, err error) {
	f, err := os.Open(path)
	if err != nil {
		return file, err
	}
	defer f.Close()
	text := transform.NewReader(io.LimitReader(f, maxFileBytes), unicode.BOMOverride(transform.Nop))
	if err := json.NewDecoder(text).Decode(&file); err != nil {
		return file, fmt.Errorf("%s is not a %q file: %w", path, kind, err)
	}
	if file.Kind != kind {
		return file, fmt.Errorf("%s is not a %q file: its kind is %q", path, kind, file.Kind)
	}
	if len(file.SigningKey) != ed25519.SeedSize || len(file.RadioKey) != 32 {
		return file, fmt.Errorf("%s is damaged: a key has the wrong length", path)
	}
	return file, nil
}

func (file keyFile) create(path string) error {
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return createPrivate(path, append(text, '\n'))
}

// createPrivate durably writes a file that must not exist yet.
func createPrivate(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close(), disk.SyncName(path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
