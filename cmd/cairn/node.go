//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/device/radio/gpsd"
	"example.com/cairn/internal/device/radio/mesh"
	"example.com/cairn/internal/device/radio/stream"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/store"
)

type nodeOptions struct {
	config                     node.Config
	identityFile, listen       string
	iface, gpsd, labRadio      string
	tokenFile, tlsCert, tlsKey string
	access                     api.Access
	origins                    []string
	tak                        takOptions
	links                      linkOptions
	mesh                       meshOptions
	sys                        string
	leaveWithin                waitFlag
}

// defaultLeaveWithin is well within the time that service managers and containers allow a program to stop.
const defaultLeaveWithin = 5 * time.Second

func init() {
	o := nodeOptions{config: node.Config{ClockStops: clockStopsWhenOff(), BudgetBytes: core.DefaultBudgetBytes}}
	o.leaveWithin = waitFlag(defaultLeaveWithin)
	command := &cobra.Command{
		Use:   "node --identity FILE --data DIR --interface IF",
		Short: "Run a device on a network interface",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The service that joins the network reads the same variable.
			if rate := os.Getenv("CAIRN_BIT_RATE"); rate != "" && !cmd.Flags().Changed("bit-rate") {
				if err := cmd.Flags().Set("bit-rate", rate); err != nil {
					return badInput(fmt.Errorf("CAIRN_BIT_RATE: %w", err))
				}
			}
			return o.run(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	// core.Config says what each of its switches gains, and why it is off.
	flags.StringVar(&o.identityFile, "identity", "", "the device's identity `file`, from \"cairn enroll\"")
	flags.StringVar(&o.config.DataDir, "data", "", "the device's data `folder`")
	flags.StringVar(&o.config.RevokedDir, "revoked", "", "a `folder` for the list of revoked devices that outlives the data; by default the identity's name with .revoked")
	flags.StringVar(&o.iface, "interface", "", "the radio's network interface, such as wlan0")
	o.mesh.addTo(flags)
	flags.IntVar(&o.config.BitsPerSecond, "bit-rate", core.DefaultBitsPerSecond, "the channel's broadcast rate, in bits a second, or with --mesh the most to send; CAIRN_BIT_RATE sets it too")
	flags.StringVar(&o.gpsd, "gpsd", gpsd.DefaultAddress, "gpsd's `address`; empty for no position")
	flags.BoolVar(&o.config.WithholdPosition, "withhold-position", false, "keep the device's position off the air")
	flags.Var((*byteSize)(&o.config.BudgetBytes), "copy-budget", "room for other devices' items, in bytes or with KB, MB or GB")
	flags.StringVar(&o.sys, "battery", "/sys", "the `root` of Linux's sysfs, which has the battery; empty to read none")
	flags.Var(&o.leaveWithin, "leave-within", "when stopped, hand over for at most this long what would be left on one device")
	flags.StringVar(&o.listen, "listen", schema.DefaultAddress, "the API's `address`; beyond loopback it needs a token and TLS")
	flags.StringSliceVar(&o.origins, "allow-origin", nil, "let this `site`'s pages use the API; may be repeated")
	flags.StringVar(&o.tokenFile, "token-file", "", "`file` with a token that every request must carry")
	flags.StringVar(&o.tlsCert, "tls-cert", "", "PEM `file` with the API's certificate")
	flags.StringVar(&o.tlsKey, "tls-key", "", "PEM `file` with that certificate's key")
	o.tak.addTo(flags)
	o.links.addTo(flags)
	flags.BoolVar(&o.config.NoRadio, "no-radio", false, "run on links alone, as a base may; a far end is then the second device of a write")
	flags.StringVar(&o.labRadio, "lab-radio", "", "the lab's socket, in place of an interface")
	flags.StringVar(&o.config.Policy, "policy", "", "what to hold and fetch")
	flags.BoolVar(&o.config.Plain, "plain", false, "keep only what was asked for, and never yield")
	cobra.CheckErr(errors.Join(
		command.MarkFlagRequired("identity"), command.MarkFlagRequired("data"),
		flags.MarkHidden("lab-radio"), flags.MarkHidden("policy"), flags.MarkHidden("plain"),
	))
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	rootCommand.AddCommand(command)
}

func (o *nodeOptions) run(ctx context.Context, log io.Writer) (err error) {
	if err := errors.Join(o.settleLAN(), o.check(), o.mesh.check(), o.links.check(), o.loadAccess()); err != nil {
		return badInput(err)
	}
	if !o.links.isBase() { // which has the memory, and needs other threads for the encryption of its links
		node.TuneProcess()
	}
	if o.config.Identity, err = identity.Load(o.identityFile); err != nil {
		return badInput(err)
	}
	// The lab cuts no power, so its folders stand for disks wherever they lie. CAIRN_TRUST_MEMORY lets other tests save on tmpfs too.
	// Set it nowhere else: with it, switching two devices off can lose a saved write. See journal/bugs/411-data-folder-in-memory.md.
	o.config.HeedsMemory = o.labRadio == "" && os.Getenv("CAIRN_TRUST_MEMORY") != "1"
	o.config.RevokedDir = cmp.Or(o.config.RevokedDir, o.identityFile+".revoked")
	o.config.Unwatched = o.labRadio == ""
	var air radio.Radio
	if o.labRadio != "" {
		// The lab sets the clock that the store opens with, and that one runs while the device is off.
		o.config.ClockStops = false
		if air, o.config.Skew, err = stream.Dial(o.labRadio, o.config.Identity.Device); err != nil {
			return err
		}
	}
	// The folder comes before any port, so that a second node is told the real reason.
	o.config.Links, o.config.FindsWithin = o.links.expected(), o.mesh.findsWithin()
	device, err := node.Open(o.config)
	if err != nil {
		return blameInput(err, store.ErrForeign)
	}
	defer func() { err = errors.Join(err, device.Close()) }()
	return o.serve(ctx, device, air, log)
}

// serve runs an open device until ctx ends and it has handed over. Without the lab's air it uses the interface.
func (o *nodeOptions) serve(ctx context.Context, device *node.Device, air radio.Radio, log io.Writer) error {
	queued, folder, err := resumeOutbox(device, o.config.DataDir, log)
	if err != nil {
		return err
	}
	defer folder.Close()
	listener, err := api.Listen(o.listen, o.access)
	if err != nil {
		return blameInput(err, api.ErrBadAddress)
	}
	defer listener.Close()
	stopping := ctx
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	workers, ctx := errgroup.WithContext(ctx)
	serveTAK, err := o.tak.open(device, queued, o.config.DataDir, log)
	if err != nil {
		return err
	}
	serveLinks, err := o.links.open(device, log)
	if err != nil {
		return err
	}
	if air == nil && o.config.NoRadio {
		air = radio.None()
	} else if air == nil {
		link, err := o.openRadio(device)
		if err != nil {
			return blameInput(err, radio.ErrUnfit)
		}
		if air = link; o.gpsd != "" {
			workers.Go(func() error { gpsd.Follow(ctx, o.gpsd, link.Fix); return nil })
		}
	} else if o.mesh.iface != "" {
		if air, err = mesh.OpenInLab(o.meshConfig(device), air, o.config.Skew); err != nil {
			return badInput(err)
		}
	}
	scheme := "http"
	if o.access.Certificate != nil {
		scheme = "https"
	}
	fmt.Fprintf(log, "Device %q of incident %q is at %s://%s\n", o.config.Identity.Device, o.config.Identity.Incident, scheme, listener.Addr())
	if device.InMemory() {
		fmt.Fprintln(log, node.InMemoryRisk)
	}
	workers.Go(func() error { return device.Run(ctx, air) })
	server := api.New(device, queued, o.access)
	workers.Go(func() error { return server.Serve(ctx, listener) })
	workers.Go(func() error { server.RescueWords(ctx); return nil })
	leaving, leave := context.WithCancel(ctx)
	defer leave()
	workers.Go(func() error { defer stop(); return serveTAK(leaving) })
	workers.Go(func() error { return serveLinks(ctx) })
	workers.Go(func() error { queued.Drain(ctx, device); return nil })
	if o.sys != "" {
		workers.Go(func() error { device.FollowBattery(ctx, o.sys); return nil })
	}
	select {
	case <-stopping.Done():
		device.Leave(ctx, time.Duration(o.leaveWithin))
		leave() // TAK ends first, and stops the rest
	case <-ctx.Done():
	}
	return workers.Wait()
}

// Values outside these are surely a slip, such as megabits given as bits.
const (
	minBudgetBytes = 10_000
	maxBudgetBytes = math.MaxInt / 2 // bytes are summed in ints, which may have 32 bits
	maxBitRate     = 1_000_000_000
)

func (o *nodeOptions) check() error {
	switch iface := cmp.Or(o.iface, o.mesh.iface); {
	case o.mesh.iface != "" && (o.iface != "" || o.config.NoRadio):
		return errors.New("a device has one radio: give only one of --interface, --mesh and --no-radio")
	case o.config.NoRadio && (o.iface != "" || !o.links.any() && o.links.lan.Interface == ""):
		return errors.New("--no-radio needs --link or --link-listen or --lan, and no --interface")
	case o.mesh.iface == "" && (o.iface == "") == (o.labRadio == "") && !o.config.NoRadio:
		return errors.New("give the radio's network interface with --interface or --mesh, or say --no-radio")
	case iface != "" && (o.config.BitsPerSecond < core.MinBitsPerSecond || o.config.BitsPerSecond > maxBitRate), o.config.BitsPerSecond <= 0:
		return fmt.Errorf("--bit-rate is in bits a second, from %d to %d; a slower channel cannot spread news within a minute", core.MinBitsPerSecond, maxBitRate)
	case o.config.BudgetBytes > maxBudgetBytes:
		return fmt.Errorf("--copy-budget is at most %dMB on this processor", maxBudgetBytes/1_000_000)
	case o.labRadio == "" && o.config.BudgetBytes < minBudgetBytes:
		return fmt.Errorf("--copy-budget is only %d bytes; give a unit, as in %[1]dMB", o.config.BudgetBytes)
	}
	if _, _, err := net.SplitHostPort(o.gpsd); o.gpsd != "" && err != nil {
		return fmt.Errorf("--gpsd must be HOST:PORT: %w", err)
	}
	return nil
}
