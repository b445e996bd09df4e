package emu

// clerkBacklog is about ten seconds of the messages of fifty parts. Beyond it the air waits, and the run is late.
const clerkBacklog = 1 << 17

// clerk does the hub's bookkeeping in order, on a goroutine of its own, so that no tick waits for it.
type clerk struct {
	jobs chan func()
	done chan struct{}
}

func newClerk() clerk {
	c := clerk{make(chan func(), clerkBacklog), make(chan struct{})}
	go func() {
		defer close(c.done)
		for job := range c.jobs {
			job()
		}
	}()
	return c
}

// later has a job done after all earlier ones. It must use nothing that the hub goes on changing.
func (c clerk) later(job func()) { c.jobs <- job }

// dismiss returns when every job is done.
func (c clerk) dismiss() {
	close(c.jobs)
	<-c.done
}
