package tak

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

const formType = "multipart/form-data; boundary=edge"

func form(body string) string {
	return "--edge\r\nContent-Disposition: form-data; name=\"assetfile\"; filename=\"p.zip\"\r\n\r\n" + body + "\r\n--edge--\r\n"
}

func packageOf(photoBytes int64) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	must(io.CopyN(must(archive.Create("photo.jpg")), rand.NewChaCha8([32]byte{}), photoBytes))
	must(0, archive.Close())
	return file.String()
}

func (s *station) url(path string) string {
	return "http://" + s.server.Packages.Addr().String() + "/Marti/" + path
}

// ask returns an answer's status, a space and its body.
func ask(method, url, body string, header ...string) string {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header.Set("Content-Type", formType)
	if header != nil {
		request.Header.Set(header[0], header[1])
		request.Host = request.Header.Get("Host")
	}
	answer := must(http.DefaultClient.Do(request))
	defer answer.Body.Close()
	return fmt.Sprint(answer.StatusCode, " ", string(must(io.ReadAll(answer.Body))))
}

func offerOf(uid, hash, url string) string {
	return eventText(uid, "b-f-t-r", time.Now(), `<fileshare sha256="`+hash+`" senderUrl="`+url+`"/><ackrequest uid="`+uid+`"/><marti><dest callsign="Medic"/></marti>`)
}

func TestAPackageThatIsSentAloneIsOfferedOnceItHasCrossedTheSplit(t *testing.T) {
	stations := newStations(t, "ada", "bo", "cy")
	ada, cy := stations[0], stations[2]
	ada.MoveTo(1)
	medic := cy.connect()
	medic.send(report("medic", "Medic"))
	photo, plan := packageOf(300_000), packageOf(10)
	hash := hashOf([]byte(photo))
	for _, step := range [][4]string{
		{"GET", "sync/missionquery?hash=" + hash, "", "404"},
		{"POST", "sync/missionupload?filename=roof.zip&hash=" + hash, form(photo), "200 " + ada.url("sync/content?hash="+hash)},
		{"PUT", "api/sync/metadata/" + hash + "/tool", "private", "200"},
		{"GET", "sync/missionquery?hash=" + hash, "", "200"},
		{"GET", "sync/content?hash=" + hash, "", "200 " + photo},
		{"POST", "sync/missionupload?filename=a/%09plan", form(plan), "200"},
	} {
		if got := ask(step[0], ada.url(step[1]), step[2]); !strings.HasPrefix(got, step[3]) {
			t.Fatalf("%s got %.200q", step[1], got)
		}
	}
	scout := ada.connect()
	scout.send(offerOf("photo", hash, "http://ada"), offerOf("outside", "", "http://elsewhere"))
	scout.settle()
	ada.restart()

	ada.MoveTo(0)
	medic.see("outside", "http://elsewhere")
	offer := medic.see("photo", cy.url("sync/content"))
	eventually(t, "a search lists only the plan", func() bool {
		found := ask("GET", cy.url("sync/search?keywords=missionpackage"), "")
		return strings.Contains(found, `"Name":"a__plan"`) && strings.Contains(found, `"resultCount":1`)
	})
	eventually(t, "the plan can be fetched", func() bool { return ask("GET", cy.url("sync/content?hash="+hashOf([]byte(plan))), "") == "200 "+plan })
	cy.MoveTo(2)
	if got := ask("GET", offer.Find("detail/fileshare", "senderUrl")+"&receiver=Medic", ""); got != "200 "+photo {
		t.Fatalf("it was offered before it had come: %.200q", got)
	}

	medic.send(eventText("medic", "b-f-t-a", time.Now(), `<ackresponse uid="photo" senderUid="medic" success="true"/><marti><dest callsign="Scout"/></marti>`))
	medic.settle()
	for uid, want := range map[string]bool{"medic": true, "another": false} {
		if cy.server.hasReceived(&session{names: []string{uid}}, newEntry(offer, "ada", 0)) != want {
			t.Errorf("that %s needs no second offer must be %v", uid, want)
		}
	}
}

// Bug 1218.
func TestAfterAStartOnlyUnconfirmedPackagesAreOfferedAndInTheirOrder(t *testing.T) {
	ada := newStations(t, "ada")[0]
	scout, medic, began := ada.connect(), ada.connect(), time.Now()
	medic.send(report("medic", "Medic"))
	var want []string
	for i := range 20 {
		plan, uid := packageOf(int64(i)), fmt.Sprint("offer", 99-i)
		ask("POST", ada.url("sync/missionupload"), form(plan))
		offer := must(cot.Parse([]byte(offerOf(uid, hashOf([]byte(plan)), "http://ada"))))
		offer.SetMoment("time", began.Add(time.Duration(i)*time.Second))
		if scout.send(string(offer.Bytes())); i < 10 {
			medic.send(eventText("medic", "b-f-t-a", time.Now(), `<ackresponse uid="`+uid+`" senderUid="medic" success="true"/>`))
		} else {
			want = append(want, uid)
		}
	}
	scout.settle()
	medic.settle()
	ada.restart()
	medic = ada.connect()
	medic.send(report("medic", "Medic"))
	medic.see("offer", want[len(want)-1])
	var got []string
	for _, offer := range medic.about("offer") {
		got = append(got, offer.Subject())
	}
	if !slices.Equal(got, want) {
		t.Errorf("it is offered %v", got)
	}
}

// Bug 1222.
func TestAPackageThatIsSentOnOutlastsItsFirstOwnersDeletion(t *testing.T) {
	s := newStations(t, "ada", "bo")
	photo := packageOf(1000)
	hash := hashOf([]byte(photo))
	content, query := "sync/content?hash="+hash, "sync/missionquery?hash="+hash
	ask("POST", s[0].url("sync/missionupload"), form(photo))
	eventually(t, "bo has it", func() bool { return ask("GET", s[1].url(content), "") == "200 "+photo })
	merge(0, s...)
	s[1].MoveTo(1)
	must(s[0].api.Delete(t.Context(), packagePrefix+hash+"/p.zip", client.WriteOptions{Queue: true, Wait: client.NoWait}))
	for _, station := range s {
		if got := ask("GET", station.url(query), ""); !strings.HasPrefix(got, "404") {
			t.Errorf("%s lets a phone skip its upload: %s", station.name, got)
		}
	}
	scout, sender := s[0].connect(), s[1].connect()
	scout.send(offerOf("lost", hash, s[0].url(content)))
	scout.hear("lost", "no such package")
	sender.send(offerOf("photo", hash, s[1].url(content)))
	sender.settle()
	merge(0, s...)
	eventually(t, "ada gets it from bo", func() bool { return ask("GET", s[0].url(content), "") == "200 "+photo })
}

// Bug 1223.
func TestAPackageThatIsUploadedAgainIsStillServedFromItsEarlierCopy(t *testing.T) {
	s := newStations(t, "ada", "bo")
	photo := packageOf(1000)
	name, content := packagePrefix+hashOf([]byte(photo))+"/p.zip", "sync/content?hash="+hashOf([]byte(photo))
	ask("POST", s[0].url("sync/missionupload"), form(photo))
	eventually(t, "bo has it", func() bool { return must(s[1].api.Entry(t.Context(), "ada", name)).Held })
	s[1].MoveTo(1)
	held := must(s[1].api.Entry(t.Context(), "ada", name))
	s[1].stop()
	s[1].Stop()
	s[1].Learn("ada", name, held.Version+1, len(photo))
	s[1].Start()
	s[1].serve(nil)
	eventually(t, "bo serves it", func() bool { return ask("GET", s[1].url(content), "") == "200 "+photo })
}

func TestAPackagesLastMarkSaysWhetherItIsListed(t *testing.T) {
	for publicAgeMs, want := range map[int64]int{10_000: 1, 59_500: 0, 90_000: 0} {
		all := []stored{{file: "p.zip"}, {Item: client.Item{Owner: "ada", Type: listedType, AgeMs: publicAgeMs}}, {Item: client.Item{Owner: "bo", Type: unlistedType, AgeMs: 60_000}}}
		if got := len(listedAmong(all)); got != want {
			t.Errorf("made public %d ms ago and private a minute ago, it is listed %d times", publicAgeMs, got)
		}
	}
}

func TestABrokenOrHugePackageIsRefusedWithItsCause(t *testing.T) {
	ada := newStations(t, "ada")[0]
	scout := ada.connect()
	scout.send(report("scout", "Scout"))
	scout.settle()
	good := packageOf(10)
	for _, try := range [][4]string{
		{"", form(good[:len(good)-9]), "400", "not a whole ZIP"},
		{hashOf(nil), form(good), "400", "damaged on its way"},
		{"", form(good)[:150], "400", "did not arrive whole"},
		{"", form(strings.Repeat("x", maxPackageBytes+1)), "413", "over 16 MiB"},
	} {
		if got := ask("POST", ada.url("sync/missionupload?creatorUid=scout&hash="+try[0]), try[1]); !strings.HasPrefix(got, try[2]) || !strings.Contains(got, try[3]) {
			t.Errorf("got %q, not %q", got, try[2:])
		}
		scout.see("GeoChat.Cairn", try[3])
	}
	for _, header := range []string{"Origin", "Host"} {
		if got := ask("POST", ada.url("sync/missionupload"), form(good), header, "site.test"); !strings.HasPrefix(got, "403") {
			t.Errorf("another site's page got %q", got)
		}
	}
	if all := must(ada.server.storedAs(t.Context(), "")); len(all) > 0 {
		t.Errorf("it has stored %v", all)
	}
}

// Bug 1628.
func TestAPackageThatIsUploadedAsByITAKIsSharedOrItsSenderIsTold(t *testing.T) {
	s := newStations(t, "ada", "bo")
	scout, photo := s[0].connectAs("Scout"), packageOf(5000)
	upload := func(body string) string {
		return ask("POST", s[0].url("sync/upload?CreatorUid=phone-Scout&keywords=missionpackage&name=cellar.zip"), body, "Content-Type", "application/x-zip-compressed")
	}
	var answer struct{ Hash, Name string }
	text, isTaken := strings.CutPrefix(upload(photo), "200 ")
	if err := json.Unmarshal([]byte(text), &answer); !isTaken || err != nil || answer.Hash != hashOf([]byte(photo)) || answer.Name != "cellar.zip" {
		t.Fatalf("it got %q", text)
	}
	eventually(t, "bo lists it", func() bool { return strings.Contains(ask("GET", s[1].url("sync/search"), ""), "cellar.zip") })
	eventually(t, "bo serves it", func() bool { return ask("GET", s[1].url("sync/content?hash="+answer.Hash), "") == "200 "+photo })

	for body, want := range map[string][2]string{photo[:4000]: {"400", "not a whole ZIP"}, strings.Repeat("x", maxPackageBytes+1): {"413", "over 16 MiB"}} {
		if got := upload(body); !strings.HasPrefix(got, want[0]) {
			t.Errorf("got %q, not %q", got, want)
		}
		scout.hear("cellar.zip", want[1])
	}
}

func TestPhonesThatWalkOffLoseTheirTurnsAndCanResume(t *testing.T) {
	ada := newStations(t, "ada")[0]
	photo := packageOf(12 << 20) // more than the sockets hold
	content := "sync/content?hash=" + hashOf([]byte(photo))
	ask("POST", ada.url("sync/missionupload"), form(photo))
	ada.stop()
	ada.hasty = true
	ada.serve(nil)
	for range packagesAtOnce + 1 {
		for _, request := range []string{"GET /Marti/" + content, "POST /Marti/sync/missionupload"} {
			conn := must(net.Dial("tcp", ada.server.Packages.Addr().String()))
			defer conn.Close()
			if request += " HTTP/1.1\r\nHost: localhost\r\n"; request[0] == 'P' {
				request += "Expect: 100-continue\r\nContent-Length: 999\r\nContent-Type: " + formType + "\r\n"
			}
			conn.SetDeadline(time.Now().Add(patience))
			must(io.WriteString(conn, request+"\r\n"))
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Fatalf("%.30s never had its turn: %v", request, err)
			}
		}
	}
	eventually(t, "it gives only the rest", func() bool {
		answer, err := http.Get(ada.url(fmt.Sprint(content, "&offset=", len(photo)-50)))
		if err != nil { // on a busy machine a hasty server may give up on this one too
			return false
		}
		defer answer.Body.Close()
		rest, _ := io.ReadAll(answer.Body)
		return answer.StatusCode == http.StatusOK && string(rest) == photo[len(photo)-50:]
	})
	for _, offset := range []any{-1, "x", len(photo) + 1} {
		if got := ask("GET", ada.url(fmt.Sprint(content, "&offset=", offset)), ""); !strings.HasPrefix(got, "400") {
			t.Errorf("the offset %v got %.80q", offset, got)
		}
	}
}

func TestAPackageThatFindsNoRoomIsToldOfAndHoldsUpNoPosition(t *testing.T) {
	stations := newStations(t, "ada", "bo")
	ada, bo := stations[0], stations[1]
	bo.BudgetBytes, bo.hasty = 1_000_000, true
	bo.restart()
	scout, medic := ada.connect(), bo.connect()
	medic.send(report("medic", "Medic"))
	photo := packageOf(2_000_000)
	ask("POST", ada.url("sync/missionupload"), form(photo))
	scout.send(offerOf("photo", hashOf([]byte(photo)), "http://ada"), eventText("help", "b-a-o-tbl", time.Now(), ""), eventText("help", "b-a-o-tbl", time.Now(), "<moved/>"),
		strings.Replace(eventText("drone", "a-f-A", time.Now(), ""), "h-e", "m-g", 1))
	eventually(t, "the emergency's new place and the track have crossed", func() bool {
		must(0, ada.server.writeNextPaced(t.Context()))
		return len(medic.about("drone")) > 0
	})
	medic.see("help", "moved")
	medic.see("GeoChat.Cairn", "has not come yet")
}

func FuzzUploads(f *testing.F) {
	f.Add(formType, form(packageOf(10)))
	f.Add("text/plain", "")
	f.Add(packageType, packageOf(10))
	f.Fuzz(func(t *testing.T, contentType, sent string) {
		request := httptest.NewRequest("POST", "/", strings.NewReader(sent))
		request.Header.Set("Content-Type", contentType)
		_, body, err := readUpload(httptest.NewRecorder(), request)
		if _, refused := errors.AsType[refusal](err); !refused && !bytes.Contains(body, []byte("PK\x05\x06")) {
			t.Errorf("it takes %q: %v", body, err)
		}
	})
}
