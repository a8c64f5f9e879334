package clock

import (
	"strings"
	"testing"
	"time"
)

// farFuture has no monotonic reading, like a result of time.Now in that year.
var farFuture = time.Date(2160, 1, 1, 0, 0, 0, 0, time.UTC)

func TestMonotonicTimeIgnoresStepIntoFarFuture(t *testing.T) {
	system := NewSystem()
	before, stepped, after := system.Now(), system.convertTime(farFuture), system.Now()
	if stepped.Monotonic < before.Monotonic || stepped.Monotonic > after.Monotonic || !stepped.Wall.Equal(farFuture) {
		t.Errorf("the reading is %v, expected %v and a monotonic time from %v to %v", stepped, farFuture, before.Monotonic, after.Monotonic)
	}
}

func TestClockThatStartsInFarFutureIsInvalid(t *testing.T) {
	if err := NewSystem().Validate(); err != nil {
		t.Error(err)
	}
	if err := (System{origin: farFuture}).Validate(); err == nil || !strings.Contains(err.Error(), "shows 2160") {
		t.Errorf("the error is %v, expected one that names the year 2160", err)
	}
}
