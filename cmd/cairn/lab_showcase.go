//go:build linux

package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/emu"
	"example.com/cairn/internal/lab/livemap"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/showcase"
)

// showcaseWriters is how many of the first crew write the demo's picture.
const showcaseWriters = 4

// showcaser gives the demo's first crew something that a rescuer would recognise, since a scenario's own bodies are noise.
type showcaser struct {
	*livemap.Server
	run     *liveRun
	cmd     *cobra.Command
	writing sync.WaitGroup
	cancel  context.CancelFunc // nil until it has started
}

func (s *showcaser) Started(d *district.District, cluster emu.Cluster, flip emu.Switch) {
	start := d.Movement.At(0, 0)
	middle := scenario.Place(start.X, start.Y)
	lat, lon := middle.Moved(0, -60).Degrees() // towards the quay
	url := fmt.Sprintf("%s/#/map?at=%.6f,%.6f&only=picture", cluster.Devices[0].URL, lat, lon)
	s.LinkPicture(url)
	s.Server.Started(d, cluster, flip)
	var devices []*client.Client
	for _, device := range cluster.Devices[:showcaseWriters] {
		c, _ := client.New(client.Config{URL: device.URL}) // the lab's URLs are well formed
		devices = append(devices, c)
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(s.cmd.Context())
	s.writing.Go(func() {
		s.run.announce(s.cmd, "A rescuer's map: "+url)
		if err := showcase.Write(ctx, middle, devices); err != nil && ctx.Err() == nil {
			fmt.Fprintln(s.cmd.ErrOrStderr(), "the rescuer's map is not complete:", err)
		}
	})
}

// stop keeps a short run from waiting for writes to devices that have gone.
func (s *showcaser) stop() {
	if s.cancel != nil {
		s.cancel()
		s.writing.Wait()
	}
}
