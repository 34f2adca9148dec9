package supervisor

// Libraries cannot see what a process has loaded here.
func (p *Process) Libraries() []string { return nil }
