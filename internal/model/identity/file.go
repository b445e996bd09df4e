package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

const (
	incidentFileName = "incident.json"

	incidentKind   = "cairn incident 1"
	identityKind   = "cairn identity 1"
	revocationKind = "cairn revocation 1"
	maxFileBytes   = 256 << 10
	maxJoinedBytes = 1 << 20
)

// ErrNoRevocation means that a file does not even claim to be a revocation.
var ErrNoRevocation = errors.New("it is no revocation file")

// keyFile is an incident or an identity as JSON.
type keyFile struct {
	Kind        string   `json:"kind"`
	Incident    string   `json:"incident"`
	Device      string   `json:"device,omitempty"`
	SigningKey  []byte   `json:"signing_key"`
	RadioKey    []byte   `json:"radio_key"`
	IncidentKey []byte   `json:"incident_public_key,omitempty"`
	Certificate []byte   `json:"certificate,omitempty"`
	HigherTiers [][]byte `json:"tier_certificates,omitempty"`
	revocationFields
}

// revocationFile is what base sends out. Its names are for whoever opens it; devices go by the signed list.
type revocationFile struct {
	Kind       string   `json:"kind"`
	Incident   string   `json:"incident"`
	Revoked    []string `json:"revoked"`
	Unreplaced []string `json:"unreplaced,omitempty"`
	revocationFields
}

type revocationFields struct {
	List        []byte `json:"signed_list,omitempty"`
	NewRadioKey []byte `json:"new_radio_key,omitempty"`
}

func (r Revocation) fields() revocationFields {
	if r.Bytes == nil {
		return revocationFields{}
	}
	return revocationFields{r.Bytes, r.RadioKey[:]}
}

// Save writes the incident's keys into dir, for this user alone. If there are
// keys already, the error wraps fs.ErrExist.
func (in *Incident) Save(dir string) error {
	if err := disk.MakeFolder(dir); err != nil {
		return err
	}
	file := keyFile{Kind: incidentKind, Incident: in.Name, SigningKey: in.key.Seed(), RadioKey: in.radioKey[:]}
	return createJSON(filepath.Join(dir, incidentFileName), file)
}

// Save writes the identity to path, for this user alone. If the file exists,
// the error wraps fs.ErrExist.
func (id *Identity) Save(path string) error {
	return createJSON(path, keyFile{
		Kind: identityKind, Incident: id.Incident, Device: id.Device, SigningKey: id.key.Seed(),
		RadioKey: id.RadioKey[:], IncidentKey: id.incidentKey[:], Certificate: id.certificate[:], HigherTiers: id.higherTiers,
		revocationFields: id.Revocation.fields(),
	})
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
	id := &Identity{
		Device: file.Device, DeviceID: item.IDOf(file.Device), Incident: file.Incident,
		IncidentID: incidentID(incidentKey), RadioKey: [32]byte(file.RadioKey),
		key: key, certificate: [64]byte(file.Certificate), incidentKey: incidentKey, passed: newMemo(deviceMemoSize),
	}
	if id.higherTiers = file.HigherTiers; !id.hasSoundTiers() {
		return nil, fmt.Errorf("%s is damaged or was edited: its further certificates do not match its name and key", path)
	}
	if file.List != nil || file.NewRadioKey != nil {
		if id.Revocation, err = id.ParseRevocation(file.List, file.NewRadioKey); err != nil {
			return nil, fmt.Errorf("%s is damaged or was edited: its list of revoked devices is not the one that was signed", path)
		}
	}
	return id, nil
}

// SaveRevocation writes all that has been revoked to path, for this user alone. If the file exists, the error wraps fs.ErrExist.
func (in *Incident) SaveRevocation(path string) error {
	return createJSON(path, revocationFile{revocationKind, in.Name, in.Revocation.Devices(), in.Revocation.Unreplaced, in.Revocation.fields()})
}

// KeepRevocation writes such a file for a device's own use, in place of any before.
func (id *Identity) KeepRevocation(path string, r Revocation) error {
	draft := path + ".new"
	if err := disk.MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	_ = os.Remove(draft) // which a crash may have left
	if err := createJSON(draft, revocationFile{revocationKind, id.Incident, r.Devices(), nil, r.fields()}); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), disk.SyncName(path))
}

// ReadRevocations reads and checks what SaveRevocation wrote. Several such files may have been joined.
func (id *Identity) ReadRevocations(r io.Reader) (all []Revocation, err error) {
	text, err := readText(r, maxJoinedBytes+1)
	if err != nil || !ClaimsRevocation(bytes.NewReader(text)) {
		return nil, ErrNoRevocation
	}
	if len(text) > maxJoinedBytes {
		return nil, errors.New("it is too long for revocations; import the files one by one")
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.ReplaceAll(text, []byte("\ufeff"), nil)))
	for {
		var file revocationFile
		if err := decoder.Decode(&file); err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("it is cut short or was changed, or something else follows the revocation: %w", err)
		}
		revocation, err := id.ParseRevocation(file.List, file.NewRadioKey)
		if err != nil {
			return nil, err
		}
		revocation.Unreplaced = file.Unreplaced
		all = append(all, revocation)
	}
}

// ClaimsRevocation reports whether a file says that it is one.
func ClaimsRevocation(r io.Reader) bool {
	text, _ := readText(r, maxFileBytes) // what has been read may show it
	return bytes.Contains(text, []byte(revocationKind))
}

func readText(r io.Reader, limit int64) ([]byte, error) {
	return io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), limit))
}

func readKeyFile(path, kind string) (file keyFile, err error) {
	f, err := os.Open(path)
	if err != nil {
		return file, err
	}
	defer f.Close()
	text, err := readText(f, maxFileBytes)
	if err != nil {
		return file, err
	}
	if err := json.NewDecoder(bytes.NewReader(text)).Decode(&file); err != nil {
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

func createJSON(path string, file any) error {
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return createPrivate(path, append(text, '\n'))
}

// createPrivate durably writes a file that must not exist yet.
func createPrivate(path string, data []byte) error {
	return disk.Create(path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}
