package tak

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"
)

// keyBits is of RSA, which TAK servers use, and so every client is known to take.
const keyBits = 2048

// Authority signs the certificates of the devices and phones that may talk to each other.
type Authority struct {
	pair    tls.Certificate
	revoked []string
}

// WriteAuthority writes the file of a new authority.
func WriteAuthority(to io.Writer) error {
	template := blank("Cairn TAK authority")
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	key, err := rsa.GenerateKey(rand.Reader, keyBits)
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return errors.Join(err,
		pem.Encode(to, &pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.Encode(to, &pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
}

// LoadAuthority reads such a file.
func LoadAuthority(path string) (*Authority, error) {
	text, readErr := os.ReadFile(path)
	pair, pairErr := tls.X509KeyPair(text, text)
	revoked, err := revokedPhones(text)
	if err := cmp.Or(readErr, pairErr, err); err != nil {
		return nil, fmt.Errorf("%s is not an authority from \"cairn tak-package\": %w", path, err)
	}
	return &Authority{pair, revoked}, nil
}

// blank never expires, since a device's clock may be unset.
func blank(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageKeyEncipherment, BasicConstraintsValid: true,
	}
}

func (a *Authority) sign(template *x509.Certificate, use x509.ExtKeyUsage, key crypto.Signer) ([]byte, error) {
	template.ExtKeyUsage = []x509.ExtKeyUsage{use}
	return x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, key.Public(), a.pair.PrivateKey)
}

// ErrBadAddress means that an address is malformed, or too open to go without an authority.
var ErrBadAddress = errors.New("TAK cannot be served there")

// Listen opens an address. With an authority it speaks TLS, and takes only that one's clients. Without, it must be a loopback one.
func Listen(address string, a *Authority) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: it must be HOST:PORT: %w", ErrBadAddress, err)
	}
	if a == nil {
		if !resolved.IP.IsLoopback() {
			return nil, fmt.Errorf("%w: other machines could reach %s, so it needs --tak-authority", ErrBadAddress, address)
		}
		return net.Listen("tcp", address)
	}
	key, err := rsa.GenerateKey(rand.Reader, keyBits)
	if err != nil {
		return nil, err
	}
	clients := x509.NewCertPool()
	clients.AddCert(a.pair.Leaf)
	listener, err := tls.Listen("tcp", address, &tls.Config{
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: clients,
		VerifyConnection: func(state tls.ConnectionState) error { return a.admit(state.PeerCertificates[0].Subject.CommonName) },
		// A device does not know beforehand by which name or address a phone reaches it.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			template := blank("Cairn device")
			if template.IPAddresses = []net.IP{hello.Conn.LocalAddr().(*net.TCPAddr).IP}; hello.ServerName != "" {
				template.DNSNames = []string{hello.ServerName}
			}
			certificate, err := a.sign(template, x509.ExtKeyUsageServerAuth, key)
			return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, err
		},
	})
	if err != nil {
		return nil, err
	}
	return newTLSListener(listener), nil
}
