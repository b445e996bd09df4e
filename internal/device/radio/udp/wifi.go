package udp

import (
	"errors"
	"net"
	"time"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// wifi is what Linux says of one Wi-Fi interface. Asking needs no privilege. What cannot be read is zero, and is blamed for nothing.
type wifi struct {
	name     string
	mode     uint32 // one of unix.NL80211_IFTYPE_*
	stations int    // in its table; in a mesh, only its peers
	forwards bool   // it is in a mesh, and repeats others' frames
	maxPeers int    // in a mesh
}

func readWiFi(name string) (w wifi) {
	w.name = name
	iface, err := net.InterfaceByName(name)
	if err != nil {
		return w
	}
	conn, err := genetlink.Dial(nil)
	if err != nil {
		return w
	}
	defer conn.Close()
	unset := conn.SetDeadline(time.Now().Add(lookEvery))
	family, err := conn.GetFamily(unix.NL80211_GENL_NAME)
	about := netlink.NewAttributeEncoder()
	about.Uint32(unix.NL80211_ATTR_IFINDEX, uint32(iface.Index))
	request, unencoded := about.Encode()
	if errors.Join(unset, err, unencoded) != nil {
		return w
	}
	ask := func(command uint8, flags netlink.HeaderFlags) []genetlink.Message {
		answers, _ := conn.Execute(genetlink.Message{Header: genetlink.Header{Command: command}, Data: request}, family.ID, netlink.Request|flags)
		return answers
	}
	each(ask(unix.NL80211_CMD_GET_INTERFACE, 0), func(a *netlink.AttributeDecoder) { w.mode = a.Uint32() }, unix.NL80211_ATTR_IFTYPE)
	switch w.mode {
	case unix.NL80211_IFTYPE_ADHOC:
		w.stations = len(ask(unix.NL80211_CMD_GET_STATION, netlink.Dump))
	case unix.NL80211_IFTYPE_MESH_POINT:
		config := ask(unix.NL80211_CMD_GET_MESH_CONFIG, 0)
		each(config, func(a *netlink.AttributeDecoder) { w.forwards = a.Uint8() != 0 }, unix.NL80211_ATTR_MESH_CONFIG, unix.NL80211_MESHCONF_FORWARDING)
		each(config, func(a *netlink.AttributeDecoder) { w.maxPeers = int(a.Uint16()) }, unix.NL80211_ATTR_MESH_CONFIG, unix.NL80211_MESHCONF_MAX_PEER_LINKS)
		each(ask(unix.NL80211_CMD_GET_STATION, netlink.Dump), func(a *netlink.AttributeDecoder) {
			if a.Uint8() == unix.NL80211_PLINK_ESTAB {
				w.stations++
			}
		}, unix.NL80211_ATTR_STA_INFO, unix.NL80211_STA_INFO_PLINK_STATE)
	}
	return w
}

// each calls found with every attribute at the end of a path of nested ones.
func each(messages []genetlink.Message, found func(*netlink.AttributeDecoder), path ...uint16) {
	var descend func(data []byte, path []uint16)
	descend = func(data []byte, path []uint16) {
		for a, err := netlink.NewAttributeDecoder(data); err == nil && a.Next(); {
			if a.Type() == path[0] && len(path) == 1 {
				found(a)
			} else if a.Type() == path[0] {
				descend(a.Bytes(), path[1:])
			}
		}
	}
	for _, m := range messages {
		descend(m.Data, path)
	}
}
