package health

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Tracker applies the rules' delays and causes to successive facts, and logs each change of the list.
// It is not safe for concurrent use.
type Tracker struct {
	logger   *slog.Logger
	problems map[api.ConditionCode]*problem
	listed   []api.Condition
}

// problem is a finding that has held at every evaluation from since on.
type problem struct {
	since time.Time
	// confirmAt is the monotonic time at which the delay ends.
	confirmAt time.Duration
	isHidden  bool
	// startedAt and listedAt are monotonic times. listedAt is armed while the condition is listed.
	startedAt time.Duration
	listedAt  timing.Deadline
}

// NewTracker returns a Tracker without conditions.
func NewTracker(logger *slog.Logger) *Tracker {
	return &Tracker{logger: logger, problems: map[api.ConditionCode]*problem{}}
}

// EvaluateFacts returns the conditions that hold, causes first, and those whose delay has not passed yet.
func (t *Tracker) EvaluateFacts(facts *Facts) (conditions, pending []api.Condition) {
	conditions = []api.Condition{}
	for _, rule := range rules {
		found := rule.detect(facts)
		if found.message == "" {
			delete(t.problems, rule.code)
			continue
		}
		current := t.problems[rule.code]
		if current == nil {
			current = &problem{since: facts.Now.Wall, startedAt: facts.Now.Monotonic, confirmAt: facts.Now.Monotonic + rule.delay}
			t.problems[rule.code] = current
		}
		current.isHidden = slices.ContainsFunc(rule.causes, func(code api.ConditionCode) bool {
			cause := t.problems[code]
			if cause == nil || (code == rule.weakCause && current.listedAt.IsDue(cause.startedAt)) {
				return false
			}
			return cause.isHidden || facts.Now.Monotonic >= cause.confirmAt
		})
		if current.isHidden {
			current.listedAt.Stop()
			// A symptom outlasts its cause, so its delay starts when the cause ends.
			current.confirmAt = facts.Now.Monotonic + rule.delay
			continue
		}
		switch {
		case found.isCertain:
			current.confirmAt = facts.Now.Monotonic
		case found.isPending:
			current.confirmAt = facts.Now.Monotonic + rule.delay
		}
		if facts.Now.Monotonic >= current.confirmAt {
			current.listedAt.ArmBy(facts.Now.Monotonic)
			conditions = append(conditions, rule.newCondition(found, current.since))
		} else if !slices.ContainsFunc(rule.causes, func(code api.ConditionCode) bool { return t.problems[code] != nil }) {
			pending = append(pending, rule.newCondition(found, current.since))
		}
	}
	t.logChanges(conditions)
	t.listed = slices.Clone(conditions)
	return conditions, pending
}

func (t *Tracker) logChanges(conditions []api.Condition) {
	for _, condition := range conditions {
		if findCondition(t.listed, condition.Code) == nil {
			t.logger.Warn("health condition raised", "code", condition.Code, "severity", condition.Severity, "message", condition.Message, "action", condition.Action)
		}
	}
	for _, condition := range t.listed {
		if findCondition(conditions, condition.Code) == nil {
			t.logger.Info("health condition cleared", "code", condition.Code)
		}
	}
}

// findCondition returns the first of conditions that has one of codes, or nil.
func findCondition(conditions []api.Condition, codes ...api.ConditionCode) *api.Condition {
	for index := range conditions {
		if slices.Contains(codes, conditions[index].Code) {
			return &conditions[index]
		}
	}
	return nil
}

// FindUnreadyReason returns why the node is not ready, or "" if it is.
func FindUnreadyReason(readiness ReadinessFacts) string {
	facts := &Facts{ReadinessFacts: readiness}
	for _, rule := range rules {
		if !rule.blocksReadiness {
			continue
		}
		if found := rule.detect(facts); found.message != "" {
			return found.message
		}
	}
	return ""
}
