package bench

import "errors"

var errNoPinning = errors.New("only Linux can keep a process on chosen cores")

func splitCores(int) (last, rest []int, _ error) { return nil, nil, errNoPinning }

func pin(int, []int) error { return errNoPinning }
