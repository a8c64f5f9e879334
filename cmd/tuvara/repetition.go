package main

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// checkRepeatedFlags refuses a second value for a flag that names one file, directory, address or account: the user expects
// both to be used, and kong would drop the first. For a setting, such as a duration, a later value can only be an override.
func checkRepeatedFlags(selected *kong.Context) error {
	isGiven := map[*kong.Flag]bool{}
	for _, element := range selected.Path {
		flag := element.Flag
		if flag == nil || flag.Target.Kind() != reflect.String || flag.Enum != "" {
			continue
		}
		if isGiven[flag] {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		isGiven[flag] = true
	}
	return nil
}
