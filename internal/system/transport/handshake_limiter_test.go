package transport

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestLaterHandshakeStepOvertakesFirstSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := handshakeLimiter{starting: make(chan struct{}, 1), running: make(chan struct{}, 1)}
		advanced, holder := &handshakePermit{limiter: &limiter}, &handshakePermit{limiter: &limiter}
		advanced.acquire()
		advanced.free()
		holder.acquire()
		var order []string
		queueStep := func(name string, permit *handshakePermit) {
			go func() {
				permit.acquire()
				defer permit.free()
				order = append(order, name)
			}()
			synctest.Wait()
		}
		for range 3 {
			queueStep("first", &handshakePermit{limiter: &limiter})
		}
		queueStep("later", advanced)
		if len(order) > 0 {
			t.Fatalf("steps %v ran without a slot", order)
		}
		holder.free()
		synctest.Wait()
		if expected := []string{"first", "later", "first", "first"}; !slices.Equal(order, expected) {
			t.Errorf("steps ran in the order %v, expected %v", order, expected)
		}
	})
}
