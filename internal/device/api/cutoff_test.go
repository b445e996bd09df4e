package api

// The causes themselves are tested on real interfaces, in package fieldtest.
func (*scripted) CutOff() []string { return nil }
