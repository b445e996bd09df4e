package scenario

func isBuiltIn(string) bool { return false }

// Names lists the built-in scenarios.
func Names() []string { return nil }

// BuiltIn draws the named scenario.
func (o Overrides) BuiltIn(name string) (*Scenario, error) { return o.Load(name) }
