//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"

	"github.com/spf13/pflag"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/lan/announce"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/tunnel"
)

type linkOptions struct {
	listen        string
	dial          []string
	bitsPerSecond int
	lan           node.LAN
}

func (o *linkOptions) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&o.lan.Interface, "lan", "", "link to a base on this `interface`'s network; a device with no radio, or a budget of 1GB, is one")
	flags.StringSliceVar(&o.dial, "link", nil, "join another site by dialling its device at `HOST:PORT`; may be repeated")
	flags.StringVar(&o.listen, "link-listen", "", "let other sites' devices dial this `address`, such as :7441")
	flags.IntVar(&o.bitsPerSecond, "link-rate", 0, "the most that each link carries each way, in `bits` a second; 0 for no limit")
}

func (o *linkOptions) any() bool { return o.listen != "" || len(o.dial) > 0 }

func (o *linkOptions) isBase() bool { return o.lan.Interface != "" && o.lan.Self.IsBase() }

// settleLAN takes --lan alone to mean no radio. Only beside a radio may its interface come later, as a USB adapter does at camp.
func (o *nodeOptions) settleLAN() error {
	l := &o.links.lan
	if l.Interface == "" {
		return nil
	}
	o.config.NoRadio = o.config.NoRadio || o.iface == "" && o.mesh.iface == "" && o.labRadio == ""
	l.Self.BudgetBytes, l.Self.NoRadio = o.config.BudgetBytes, o.config.NoRadio
	if _, err := net.InterfaceByName(l.Interface); err != nil && o.config.NoRadio {
		return fmt.Errorf("--lan %q: %w; \"ip link\" lists them", l.Interface, err)
	} else if l.Interface == o.iface {
		return errors.New("--lan needs another interface than the radio's, whose air a link would take")
	}
	return nil
}

func (o *linkOptions) check() error {
	for n, address := range o.dial {
		host, port, err := net.SplitHostPort(address)
		if number, _ := strconv.ParseUint(port, 10, 16); err != nil || host == "" || number == 0 {
			return fmt.Errorf("--link must be HOST:PORT, such as base.example.org:7441, and not %q", address)
		} else if slices.Contains(o.dial[:n], address) {
			return fmt.Errorf("--link %s is given twice", address)
		}
	}
	listen, err := net.ResolveTCPAddr("tcp", o.listen)
	if err != nil {
		return fmt.Errorf("--link-listen must be an address with a port, such as :7441: %w", err)
	}
	switch {
	case o.isBase() && listen.IP.IsLoopback():
		return errors.New("with --lan this device is a base, so --link-listen must be an address that others can dial, such as :7441")
	case len(o.dial) > core.MaxUplinks:
		return fmt.Errorf("a device has at most %d links", core.MaxUplinks)
	case o.bitsPerSecond != 0 && !o.any():
		return errors.New("--link-rate needs --link or --link-listen")
	case o.bitsPerSecond != 0 && (o.bitsPerSecond < core.MinLinkBitsPerSecond || o.bitsPerSecond > maxBitRate):
		return fmt.Errorf("--link-rate is in bits a second, from %d to %d", core.MinLinkBitsPerSecond, maxBitRate)
	}
	return nil
}

// open takes the address to listen at, if there is one, and returns what keeps the links up.
func (o *linkOptions) open(device *node.Device, log io.Writer) (serve func(context.Context) error, err error) {
	links := node.Links{Dial: o.dial, BitsPerSecond: o.bitsPerSecond, LAN: o.lan, Log: log}
	if links.LAN.Only = o.listen == "" && o.isBase(); links.LAN.Only {
		if links.Listener, err = tunnel.Listen(fmt.Sprint(":", announce.Port)); err != nil {
			return nil, fmt.Errorf("--lan: %w; give a base another port with --link-listen", err)
		}
	} else if o.listen != "" {
		if links.Listener, err = tunnel.Listen(o.listen); err != nil {
			return nil, fmt.Errorf("--link-listen: %w", err)
		}
	}
	return func(ctx context.Context) error {
		if !o.any() && o.lan.Interface == "" {
			return nil
		} else if o.listen != "" {
			fmt.Fprintf(log, "Other sites can link to %s\n", links.Listener.Addr())
		}
		return device.Link(ctx, links)
	}, nil
}

func (o *linkOptions) expected() core.ExpectedLinks {
	return core.ExpectedLinks{Dials: len(o.dial), Listens: o.listen != "" || o.isBase(), LAN: o.lan.Interface != ""}
}
