package tak

import (
	"archive/zip"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"io"

	"github.com/beevik/etree"
	"software.sslmate.com/src/go-pkcs12"

	"example.com/cairn/internal/apps/cot"
)

// storePassword is the one that TAK clients assume. It travels in the package, so it protects nothing.
const storePassword = "atakatak"

// WriteSetup writes the data package that connects a phone to the device at HOST:PORT.
func (a *Authority) WriteSetup(to io.Writer, phone, address string) error {
	if err := a.admit(phone); err != nil {
		return err
	}
	key, err := rsa.GenerateKey(rand.Reader, keyBits)
	if err != nil {
		return err
	}
	signed, err := a.sign(blank(phone), x509.ExtKeyUsageClientAuth, key)
	if err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(signed)
	if err != nil {
		return err
	}
	// Older phones read only the old encryption.
	authorities := []*x509.Certificate{a.pair.Leaf}
	own, ownErr := pkcs12.Legacy.Encode(key, certificate, authorities, storePassword)
	trusted, trustedErr := pkcs12.Legacy.EncodeTrustStore(authorities, storePassword)

	// A client keeps all packages' certificates in one folder.
	id := "cairn-" + rand.Text()
	ownFile, trustedFile, settingsFile := id+"-phone.p12", id+"-authority.p12", id+".pref"
	settings, settingsErr := streamSettings(address, "cert/"+ownFile, "cert/"+trustedFile).WriteToBytes()
	contents, contentsErr := manifest(id, ownFile, trustedFile, settingsFile).WriteToBytes()
	if err := errors.Join(ownErr, trustedErr, settingsErr, contentsErr); err != nil {
		return err
	}
	archive := zip.NewWriter(to)
	for _, file := range []struct {
		name  string
		bytes []byte
	}{{"MANIFEST/manifest.xml", contents}, {settingsFile, settings}, {ownFile, own}, {trustedFile, trusted}} {
		entry, err := archive.Create(file.name)
		if err != nil {
			return err
		}
		if _, err := entry.Write(file.bytes); err != nil {
			return err
		}
	}
	return archive.Close()
}

func streamSettings(address, ownFile, trustedFile string) *etree.Document {
	document := etree.NewDocument()
	document.CreateProcInst("xml", `version="1.0" encoding="UTF-8"`)
	streams := cot.SetAttrs(document.CreateElement("preferences").CreateElement("preference"), "version", "1", "name", "cot_streams")
	for _, setting := range [][3]string{
		{"count", "Integer", "1"}, {"description0", "String", "Cairn"}, {"enabled0", "Boolean", "true"}, {"connectString0", "String", address + ":ssl"},
		{"caLocation0", "String", trustedFile}, {"caPassword0", "String", storePassword},
		{"certificateLocation0", "String", ownFile}, {"clientPassword0", "String", storePassword},
	} {
		cot.SetAttrs(streams.CreateElement("entry"), "key", setting[0], "class", "class java.lang."+setting[1]).SetText(setting[2])
	}
	return document
}

func manifest(id string, files ...string) *etree.Document {
	document := etree.NewDocument()
	root := cot.SetAttrs(document.CreateElement("MissionPackageManifest"), "version", "2")
	configuration, contents := root.CreateElement("Configuration"), root.CreateElement("Contents")
	for _, parameter := range [][2]string{{"uid", id}, {"name", "Cairn"}, {"onReceiveDelete", "true"}} {
		cot.SetAttrs(configuration.CreateElement("Parameter"), "name", parameter[0], "value", parameter[1])
	}
	for _, file := range files {
		cot.SetAttrs(contents.CreateElement("Content"), "ignore", "false", "zipEntry", file)
	}
	return document
}
