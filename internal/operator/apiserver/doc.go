// Package apiserver serves a validator's HTTP API and its read-only status page, and the part of that API that a follower has.
//
// It holds no node state: each route decodes its input, calls one method of Node and encodes the result.
// Every request other than GET and HEAD needs the bearer token, which is checked before the body is read.
// Every error is a JSON object. Bodies, headers, connections and the time to send or receive them are bounded.
// Clients without the token share no connection, reply slot or subscription limit that could lock out those with it.
package apiserver
