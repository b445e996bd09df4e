//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/tak"
	"example.com/cairn/internal/device/api"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
)

type takOptions struct{ address, packagesAddress, authorityFile string }

func (o *takOptions) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&o.address, "tak", "", "serve ATAK and other TAK clients at this `address`; beyond loopback it needs --tak-authority")
	flags.StringVar(&o.packagesAddress, "tak-packages", "", "serve their data packages and photos at this `address`; they expect port 8443 with TLS, and 8080 without")
	flags.StringVar(&o.authorityFile, "tak-authority", "", "`file` from \"cairn tak-package\": speak TLS, and only to its phones")
}

// open takes the address, if there is one, and returns what serves it.
// That goes on until leaving ends, and then stores what has arrived, for which it needs the device.
func (o takOptions) open(device *node.Device, queued *outbox.Outbox, dataDir string, log io.Writer) (serve func(leaving context.Context) error, err error) {
	if o.address == "" {
		if o.authorityFile != "" || o.packagesAddress != "" {
			return nil, badInput(errors.New("--tak-packages or --tak-authority needs --tak"))
		}
		return func(leaving context.Context) error { <-leaving.Done(); return nil }, nil
	}
	var authority *tak.Authority
	if o.authorityFile != "" {
		if authority, err = tak.LoadAuthority(o.authorityFile); err != nil {
			return nil, badInput(err)
		}
	}
	phones, err := tak.Listen(o.address, authority)
	if err != nil {
		return nil, blameInput(err, tak.ErrBadAddress)
	}
	// It has a door of its own to the API, since the public one may have a certificate that nothing here trusts.
	access := api.Access{Token: rand.Text()}
	door, err := api.Listen("127.0.0.1:0", access)
	if err != nil {
		return nil, err
	}
	own, err := client.New(client.Config{URL: door.Addr().String(), Token: access.Token})
	if err != nil {
		return nil, err
	}
	server := tak.NewServer(own, device.Identity().Device, log)
	if server.DataDir = dataDir; o.packagesAddress != "" {
		if server.Packages, err = tak.Listen(o.packagesAddress, authority); err != nil {
			return nil, blameInput(err, tak.ErrBadAddress)
		}
	}
	return func(leaving context.Context) error {
		fmt.Fprintf(log, "TAK clients can connect to %s\n", phones.Addr())
		doorOpen, closeDoor := context.WithCancel(context.WithoutCancel(leaving))
		workers, leaving := errgroup.WithContext(leaving)
		workers.Go(func() error { return api.New(device, queued, access).Serve(doorOpen, door) })
		workers.Go(func() error { defer closeDoor(); return server.Serve(leaving, phones) })
		return workers.Wait()
	}, nil
}
