package tak

import (
	"archive/zip"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/beevik/etree"
	"software.sslmate.com/src/go-pkcs12"

	"example.com/cairn/internal/storage/disk"
)

func newAuthority(t *testing.T) *Authority {
	file := filepath.Join(t.TempDir(), "authority")
	must(0, disk.Create(file, WriteAuthority))
	return must(LoadAuthority(file))
}

// setUp follows a package as a phone does.
func setUp(a *Authority, address string) (string, *tls.Config) { return setUpAs("medic", a, address) }

func setUpAs(phone string, a *Authority, address string) (string, *tls.Config) {
	var file bytes.Buffer
	must(0, a.WriteSetup(&file, phone, address))
	files := must(zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len())))
	read := func(name string) *etree.Document {
		document := etree.NewDocument()
		must(0, document.ReadFromBytes(must(fs.ReadFile(files, name))))
		return document
	}
	settings := read(read("MANIFEST/manifest.xml").FindElement("//Content[3]").SelectAttrValue("zipEntry", ""))
	setting := func(key string) string { return settings.FindElement("//entry[@key='" + key + "0']").Text() }
	stored := func(key string) []byte { return must(fs.ReadFile(files, path.Base(setting(key)))) }
	key, own, _, err := pkcs12.DecodeChain(stored("certificateLocation"), setting("clientPassword"))
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{{Certificate: [][]byte{must(own, err).Raw}, PrivateKey: key}}}
	config.RootCAs.AddCert(must(pkcs12.DecodeTrustStore(stored("caLocation"), setting("caPassword")))[0])
	return strings.TrimSuffix(setting("connectString"), ":ssl"), config
}

func TestOnlyAPhoneWithItsPackageGetsAnything(t *testing.T) {
	s, authority := newStations(t, "ada")[0], newAuthority(t)
	s.stop()
	s.serve(authority)
	address, config := setUp(authority, s.address)
	newPhone(t, must(tls.Dial("tcp", address, config))).send(marker("gate", "blocked", time.Now()))
	newPhone(t, must(tls.Dial("tcp", address, config))).see("gate", "blocked")

	_, foreign := setUp(newAuthority(t), s.address)
	for _, certificates := range [][]tls.Certificate{nil, foreign.Certificates} {
		expectShutOut(t, address, &tls.Config{RootCAs: config.RootCAs, Certificates: certificates})
	}
}

// Bug 1281.
func TestARevokedPhoneGetsNothingAndTheOthersKeepTheirPackages(t *testing.T) {
	s, file := newStations(t, "ada")[0], filepath.Join(t.TempDir(), "authority")
	must(0, disk.Create(file, WriteAuthority))
	_, lost := setUpAs("medic", must(LoadAuthority(file)), "")
	_, sound := setUpAs("lead", must(LoadAuthority(file)), "")
	must(0, RevokePhone(file, "Medic"))
	s.stop()
	s.serve(must(LoadAuthority(file)))
	newPhone(t, must(tls.Dial("tcp", s.address, sound))).send(marker("gate", "blocked", time.Now()))
	newPhone(t, must(tls.Dial("tcp", s.address, sound))).see("gate", "blocked")
	expectShutOut(t, s.address, lost)
}

func expectShutOut(t *testing.T, address string, config *tls.Config) {
	t.Helper()
	if conn, err := tls.Dial("tcp", address, config); err == nil {
		defer conn.Close()
		if got, err := io.ReadAll(io.LimitReader(conn, 1)); err == nil || len(got) > 0 {
			t.Errorf("a stranger read %q, %v", got, err)
		}
	}
}

// Bug 1219.
func TestIdleStrangersTakeNoPhonesPlace(t *testing.T) {
	s, authority := newStations(t, "ada")[0], newAuthority(t)
	s.stop()
	s.serve(authority)
	for range maxHandshakes + maxSessions {
		defer must(net.Dial("tcp", s.address)).Close()
	}
	address, config := setUp(authority, s.address)
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * stallTimeout}, "tcp", address, config) // they would take three
	if err != nil {
		t.Fatal(err)
	}
	newPhone(t, conn).settle()
}

func TestPlainTAKStaysOnLoopback(t *testing.T) {
	if _, err := Listen("0.0.0.0:0", nil); !errors.Is(err, ErrBadAddress) {
		t.Errorf("it gave %v", err)
	}
}
