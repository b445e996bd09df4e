package presence

import "time"

// Word of a device in trouble does not wait its turn: it has one place of its own in a beacon, so it never holds up other word either.

// alarmEvery is how often word of a lasting trouble is aired again, for the crews that have come into reach since. That ends with lossIsNews.
const alarmEvery = 2 * time.Minute

// trouble is what people must learn of a device at once, and also when it ends.
type trouble struct {
	alarms Signs
	missed Silence
}

func (d *device) trouble() trouble { return trouble{d.vitals.Alarms(), d.missed()} }

// alarm is how far the neighbours have been told of a device's trouble.
type alarm struct {
	airedAt time.Duration
	of      trouble
	airings uint8 // that it is yet to have since it changed
}

// alarmDue reports whether a device wants that place in the next beacon.
func (t *Table) alarmDue(now time.Duration, d *device) bool {
	t.hearing.witness(d)
	a := &d.alarm
	if present := d.trouble(); present != a.of {
		if a.of, a.airings = present, airings; !t.Near(d.id) { // another site's word stays off the air
			a.airings = 0
		}
	}
	lasting := a.of != trouble{} && a.of.alarms&Stopping == 0
	return d.disk != 0 && (a.airings > 0 || lasting && now >= a.airedAt+alarmEvery && now < d.heardAt+lossIsNews && t.Near(d.id))
}

// before puts a change ahead of a repeat, and then whichever has waited longer.
func (a alarm) before(other alarm) bool {
	return a.airings > other.airings || a.airings == other.airings && a.airedAt < other.airedAt
}

func (a *alarm) aired(now time.Duration) { a.airedAt, a.airings = now, max(a.airings, 1)-1 }

// hearTrouble takes vitals and a silence that came by radio, with word of that time. told says that all good neighbours have heard them too.
func (d *device) hearTrouble(now, heardAt time.Duration, v Vitals, s Silence, told bool) {
	if d.takeVitals(v); s == Missed {
		d.miss(heardAt)
	}
	if heard := (trouble{v.Alarms(), s}); told && heard == d.trouble() {
		d.alarm = alarm{airedAt: now, of: heard}
	}
}
