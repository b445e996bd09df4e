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
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/tunnel"
)

type linkOptions struct {
	listen        string
	dial          []string
	bitsPerSecond int
}

func (o *linkOptions) addTo(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.dial, "link", nil, "join another site by dialling its device at `HOST:PORT`; may be repeated")
	flags.StringVar(&o.listen, "link-listen", "", "let other sites' devices dial this `address`, such as :7441")
	flags.IntVar(&o.bitsPerSecond, "link-rate", 0, "the most that each link carries each way, in `bits` a second; 0 for no limit")
}

func (o *linkOptions) any() bool { return o.listen != "" || len(o.dial) > 0 }

func (o *linkOptions) check() error {
	for n, address := range o.dial {
		host, port, err := net.SplitHostPort(address)
		if number, _ := strconv.ParseUint(port, 10, 16); err != nil || host == "" || number == 0 {
			return fmt.Errorf("--link must be HOST:PORT, such as base.example.org:7441, and not %q", address)
		} else if slices.Contains(o.dial[:n], address) {
			return fmt.Errorf("--link %s is given twice", address)
		}
	}
	if _, err := net.ResolveTCPAddr("tcp", o.listen); err != nil {
		return fmt.Errorf("--link-listen must be an address with a port, such as :7441: %w", err)
	}
	switch {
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
	links := node.Links{Dial: o.dial, BitsPerSecond: o.bitsPerSecond, Log: log}
	if o.listen != "" {
		if links.Listener, err = tunnel.Listen(o.listen); err != nil {
			return nil, fmt.Errorf("--link-listen: %w", err)
		}
	}
	return func(ctx context.Context) error {
		if !o.any() {
			return nil
		} else if links.Listener != nil {
			fmt.Fprintf(log, "Other sites can link to %s\n", links.Listener.Addr())
		}
		return device.Link(ctx, links)
	}, nil
}

func (o *linkOptions) expected() core.ExpectedLinks {
	return core.ExpectedLinks{Dials: len(o.dial), Listens: o.listen != ""}
}
