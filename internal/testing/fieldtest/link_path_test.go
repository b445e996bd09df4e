package fieldtest

import "testing"

func TestALinkCrossesAPathThatSilentlyDropsLargePackets(t *testing.T) { // bug 1623
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"van", "base"})
	f.run("ip", "netns", "exec", f.air, "nft", "insert rule bridge air carry meta length > 1280 drop")
	linked := func(name, address string, flags ...string) *device {
		d := f.enroll(name, "flood")
		d.link("set", "dev", "radio0", "gso_max_segs", "1") // so that the path sees each packet as a wire would
		d.inside("ip address add " + address + "/64 dev radio0 nodad")
		d.node = d.start(append([]string{d.path("cairn"), "node", "--identity", d.path(name + ".id"), "--data", d.path(name + ".data"), "--no-radio"}, flags...)...)
		return d
	}
	base, van := linked("base", "fd00::1", "--link-listen", ":7441"), linked("van", "fd00::2", "--link", "[fd00::1]:7441")
	out, back := randomBody(30_000), randomBody(30_000)
	van.saves("layer", out)
	base.saves("layer", back)
	base.reads("van/layer", out)
	van.reads("base/layer", back)
}
