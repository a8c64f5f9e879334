// Package interfaces times each feature of one node through the Go API, the HTTP API and the command line,
// on a small and a large network. Run it with: go test ./interfaces -bench . -benchtime 30x
package interfaces
