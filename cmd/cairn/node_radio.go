//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"example.com/cairn/internal/device/mesh/overlay"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/radio/mesh"
	"example.com/cairn/internal/device/radio/udp"
	"example.com/cairn/internal/model/item"
)

const maxSeeds = 16

type meshOptions struct {
	iface string
	seeds []string
}

func (o *meshOptions) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&o.iface, "mesh", "", "in place of --interface, the `interface` to a network that routes by itself: a mesh radio, an access point or a hotspot")
	flags.StringSliceVar(&o.seeds, "seed", nil, "with --mesh, another device's `host`, where multicast does not pass; may be repeated")
}

func (o *meshOptions) check() error {
	if len(o.seeds) > 0 && o.iface == "" {
		return errors.New("--seed needs --mesh")
	} else if len(o.seeds) > maxSeeds {
		return fmt.Errorf("give at most %d seeds", maxSeeds)
	}
	for _, host := range o.seeds {
		ip, err := netip.ParseAddr(host)
		if err == nil && !ip.IsGlobalUnicast() && !ip.IsLinkLocalUnicast() || err != nil && (host == "" || strings.ContainsAny(host, ":/ ")) {
			return fmt.Errorf("--seed must be another device's address or host name, with no port, and not %q", host)
		}
	}
	return nil
}

func (o *meshOptions) findsWithin() time.Duration {
	if o.iface == "" {
		return 0
	}
	return overlay.FindsWithin
}

// fieldRadio is a radio on a network interface. It also passes on the device's position.
type fieldRadio interface {
	radio.Radio
	Fix(item.Place)
}

func (o *nodeOptions) openRadio(device *node.Device) (fieldRadio, error) {
	if o.mesh.iface == "" {
		return udp.Open(o.iface, o.config.BitsPerSecond)
	}
	return mesh.Open(o.meshConfig(device))
}

func (o *nodeOptions) meshConfig(device *node.Device) mesh.Config {
	return mesh.Config{
		Interface: o.mesh.iface, Seeds: o.mesh.seeds, BitsPerSecond: o.config.BitsPerSecond, Identity: o.config.Identity, Standing: device.Standing,
	}
}
