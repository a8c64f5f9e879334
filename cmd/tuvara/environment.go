package main

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// detachEnvironment leaves the env tags to resolveEnvironment. kong itself would parse a variable that is empty, or
// that a flag overrides.
func detachEnvironment(command *kong.Node) {
	for _, flag := range command.Flags {
		flag.Help = kong.DefaultHelpValueFormatter(flag.Value)
		flag.Tag.Envs = nil
	}
	for _, subcommand := range command.Children {
		detachEnvironment(subcommand)
	}
}

// resolveEnvironment returns the value of a flag that is not on the command line. An empty variable counts as unset.
func resolveEnvironment(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	for _, name := range flag.Envs {
		value := strings.TrimSpace(os.Getenv(name))
		if value == "" {
			continue
		}
		// The value is decoded here first, so that an error names the variable.
		input := &kong.DecodeContext{Value: flag.Value, Scan: kong.Scan().PushTyped(value, kong.FlagValueToken)}
		if err := flag.Mapper.Decode(input, reflect.New(flag.Target.Type()).Elem()); err != nil {
			return nil, fmt.Errorf("%s=%q: %w", name, value, err)
		}
		return value, nil
	}
	return nil, nil
}

// trimValues removes the white space around the values of a repeatable flag, and the empty value after a final comma.
func trimValues(values []string) (trimmed []string) {
	for _, value := range values {
		value = strings.TrimSpace(value)
		if value != "" {
			trimmed = append(trimmed, value)
		}
	}
	return trimmed
}
