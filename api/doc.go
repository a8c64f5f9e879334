// Package api defines the JSON types of a node's HTTP API and a typed client for it.
//
// The same types and error kinds are returned by the embeddable tuvara.Node, so code
// written against one works against the other. No type in this package holds a secret.
package api
