package fieldtest

import (
	"archive/zip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// describeEvents has node-cot, which is no part of this project, print each event of a stream on a line.
const describeEvents = `import CoT from "@tak-ps/node-cot";
import { readFileSync } from "node:fs";
for (const text of readFileSync(0, "utf8").match(/<event[^]*?<\/event>/g) ?? []) {
  const { id, geometry, properties } = new CoT(text).to_geojson();
  console.log(id, properties.callsign, ...geometry.coordinates.slice(0, 2).map((degrees) => degrees.toFixed(4)));
  if (properties.fileshare) console.log(properties.fileshare.senderUrl);
}`

const takEvents = `<event version="2.0" uid="phone-1" type="a-f-G-U-C" how="m-g" time="2027-01-08T12:00:00Z" start="2027-01-08T12:00:00Z" stale="2027-01-08T12:01:00Z">
<point lat="53.5412" lon="9.9841" hae="0" ce="5" le="5"/><detail><contact callsign="Medic" endpoint="*:-1:stcp"/></detail></event>
<event version="2.0" uid="gate" type="b-m-p-s-m" how="h-e" time="2027-01-08T12:00:00Z" start="2027-01-08T12:00:00Z" stale="2027-01-08T12:05:00Z">
<point lat="53.55" lon="9.99" hae="0" ce="5" le="5"/><detail><contact callsign="Tor Süd"/></detail></event>`

const takOffer = `<event version="2.0" uid="offer" type="b-f-t-r" how="h-e" time="2027-01-08T12:00:00Z" start="2027-01-08T12:00:00Z" stale="2027-01-08T12:00:10Z">
<point lat="53.55" lon="9.99" hae="0" ce="5" le="5"/><detail>
<fileshare filename="sent.zip" name="sent" senderUrl="%s" sha256="%s" sizeInBytes="%d" senderUid="phone-1" senderCallsign="Medic"/></detail></event>`

// The far client is OpenSSL and curl with the phone's package, and an outside parser reads what it gets.
func TestATAKClientSeesAnotherAfterAMerge(t *testing.T) {
	t.Parallel()
	f := newField(t, "npm", "openssl", "curl")
	f.run("npm", "install", "--prefix", f.dir, "--ignore-scripts", "--no-audit", "@tak-ps/node-cot@12.23.0")
	f.run(f.path("cairn"), "tak-package", "medic", "--authority", f.path("authority"), "--address", "127.0.0.1:8089", "--out", f.path("medic.zip"))
	unpackCertificates(f)

	f.connect(0)
	ada, bo := f.enroll("ada", "flood"), f.enroll("bo", "flood")
	ada.node = ada.start(append(ada.nodeCommand(), "--tak", "127.0.0.1:8087", "--tak-packages", "127.0.0.1:8080")...)
	bo.node = bo.start(append(bo.nodeCommand(), "--tak", "127.0.0.1:8089", "--tak-packages", "127.0.0.1:8443", "--tak-authority", f.path("authority"))...)
	f.eventually("both answer", func() bool { return ada.status().Device != "" && bo.status().Device != "" })
	phone, err := ada.dial(t.Context(), "tcp", "127.0.0.1:8087")
	f.check(err)
	defer phone.Close()
	_, err = phone.Write([]byte(takEvents))
	f.check(err)
	f.eventually("the card and the marker wait", func() bool { return ada.status().Storage.Queued == 2 })
	file := "../../../../shared/samples/CameraCOTs.zip"
	if _, err := os.Stat(file); err != nil {
		file = f.path("medic.zip") // which is a data package too
	}
	sent, err := os.ReadFile(file)
	f.check(err)
	hash := fmt.Sprintf("%x", sha256.Sum256(sent))
	_, err = fmt.Fprintf(phone, takOffer, ada.curl("-F", "assetfile=@"+file, "http://127.0.0.1:8080/Marti/sync/missionupload?hash="+hash), hash, len(sent))
	f.check(err)
	offered := "https://127.0.0.1:8443/Marti/sync/content?hash=" + hash

	bo.start("sh", "-c", `cd "$0" && exec openssl s_client -quiet -verify_return_error -verify_ip 127.0.0.1 -connect 127.0.0.1:8089 -cert phone.pem -CAfile authority.pem >stream`, f.dir)
	f.connect(0, [2]string{"ada", "bo"})
	f.eventually("the stream has the marker, the offer, and the phone where it is", func() bool {
		stream, _ := os.ReadFile(f.path("stream"))
		parser := exec.Command("node", "--input-type=module", "--eval", describeEvents)
		parser.Dir, parser.Stdin = f.dir, strings.NewReader(string(stream))
		described, err := parser.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s\n%s", err, described, stream)
		}
		lines := strings.Split(string(described), "\n")
		return slices.Contains(lines, "gate Tor Süd 9.9900 53.5500") && slices.Contains(lines, "phone-1 Medic 9.9841 53.5412") && slices.Contains(lines, offered)
	})
	f.connect(0)
	if got := bo.curl("--cert", f.path("phone.pem"), "--cacert", f.path("authority.pem"), offered); got != string(sent) {
		t.Errorf("the package comes as %.100q", got)
	}
}

func (d *device) curl(args ...string) string {
	return d.run(append([]string{"ip", "netns", "exec", d.namespace, "curl", "--silent", "--show-error", "--fail-with-body"}, args...)...)
}

func unpackCertificates(f *field) {
	files, err := zip.OpenReader(f.path("medic.zip"))
	f.check(err)
	defer files.Close()
	for _, name := range []string{"phone", "authority"} {
		found, _ := fs.Glob(files, "*-"+name+".p12")
		stored, err := fs.ReadFile(files, strings.Join(found, ""))
		f.check(err)
		f.feed(string(stored), "openssl", "pkcs12", "-legacy", "-noenc", "-passin", "pass:atakatak", "-out", f.path(name+".pem"))
	}
}
