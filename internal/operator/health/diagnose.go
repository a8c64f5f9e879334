package health

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
)

// environmentChecks are the doctor's checks that also report a pass. Each grades the first of its conditions that holds.
var environmentChecks = []struct {
	name      string
	codes     []api.ConditionCode
	gradePass func(*Facts) api.Check
}{
	{
		"readiness", []api.ConditionCode{api.ConditionStandby, api.ConditionNotRegistered, api.ConditionCatchingUp},
		passWith(func(*Facts) string { return "the node is registered and active" }),
	},
	{"disk_space", []api.ConditionCode{api.ConditionDatabaseMissing, api.ConditionDiskSpaceLow}, passWith(describeDiskSpace)},
	{"clock", []api.ConditionCode{api.ConditionNoGossipPeers, api.ConditionClockSkew}, passWith(describeClockSkew)},
	{"reachability", []api.ConditionCode{api.ConditionNoGossipPeers, api.ConditionAddressUnreachable, api.ConditionAddressPartlyUnreachable}, gradeLastProbe},
	{"cpu", []api.ConditionCode{api.ConditionCPUInsufficient}, passWith(describeLoad)},
}

// Diagnose returns the doctor's checks: the environment without the rules' delays, and then every other listed condition.
func Diagnose(facts Facts, listed []api.Condition, keyFile string) []api.Check {
	facts.IsDiagnosis = true
	current := listUndelayedConditions(&facts)
	var checks []api.Check
	var gradedCodes []api.ConditionCode
	for _, definition := range environmentChecks {
		check := definition.gradePass(&facts)
		if condition := findCondition(current, definition.codes...); condition != nil {
			check = gradeCondition(*condition)
			gradedCodes = append(gradedCodes, condition.Code)
		}
		check.Name = definition.name
		checks = append(checks, check)
	}
	for _, condition := range listed {
		if !slices.Contains(gradedCodes, condition.Code) {
			checks = append(checks, gradeCondition(condition))
		}
	}
	return slices.Insert(checks, 1, checkKeyFile(keyFile, os.Geteuid()))
}

// listUndelayedConditions returns every finding. A symptom names its cause and has the cause's action.
func listUndelayedConditions(facts *Facts) (conditions []api.Condition) {
	for _, rule := range rules {
		found := rule.detect(facts)
		if found.message == "" {
			continue
		}
		condition := rule.newCondition(found, facts.Now.Wall)
		if cause := findCondition(conditions, rule.causes...); cause != nil {
			condition.Message += ": " + cause.Message
			condition.Action = cause.Action
		}
		conditions = append(conditions, condition)
	}
	return conditions
}

func gradeCondition(condition api.Condition) api.Check {
	check := api.Check{Name: string(condition.Code), Result: api.CheckWarning, Detail: condition.Message, Action: condition.Action}
	if condition.Severity == api.SeverityCritical {
		check.Result = api.CheckFailed
	}
	return check
}

func passWith(describe func(*Facts) string) func(*Facts) api.Check {
	return func(facts *Facts) api.Check { return api.Check{Result: api.CheckPassed, Detail: describe(facts)} }
}

// gradeLastProbe grades a result that is not enough for address_unreachable.
func gradeLastProbe(facts *Facts) api.Check {
	probe := facts.Reachability
	check := api.Check{
		Result: api.CheckPassed,
		Detail: fmt.Sprintf("%d of %d peers reached this node at %s", probe.ReachedCount, probe.AskedCount, strings.Join(probe.Addresses, ", ")),
	}
	switch {
	case facts.NoInbound:
		check.Detail = "not probed, because of --no-inbound"
	case facts.IsStandby:
		check.Detail = "not probed in standby, because the published address is the other process's"
	case probe.ReachedCount == 0:
		check.Result = api.CheckFailed
		check.Action = unreachableAction
	case probe.ReachedCount < probe.AskedCount:
		check.Result = api.CheckWarning
		check.Action = unreachableAction
	}
	return check
}

// checkKeyFile grades what the next start would find. The running node does not need the file, so this is no condition.
func checkKeyFile(path string, userID int) api.Check {
	check := api.Check{Name: "key_file", Result: api.CheckFailed}
	info, err := os.Stat(path)
	if err != nil {
		check.Detail = err.Error()
		check.Action = "Restore the key file from a backup before the node restarts."
		return check
	}
	mode := info.Mode().Perm()
	check.Detail = fmt.Sprintf("the key file has mode %04o", mode)
	check.Action = fmt.Sprintf("Run `chmod 600` on %q. Replace the key if another user may have read it.", path)
	// A Kubernetes Secret belongs to root, so the node can read it only through its group.
	needsGroup := userID != 0 && int(info.Sys().(*syscall.Stat_t).Uid) != userID
	if mode&0o077 == 0 || (needsGroup && mode&0o027 == 0) {
		check.Result = api.CheckPassed
		check.Action = ""
	} else if mode&0o027 == 0 {
		check.Result = api.CheckWarning
	}
	return check
}

// ExamineDisk returns the space that an unprivileged process can use in directory, and the result of checkDatabase.
func ExamineDisk(directory string, checkDatabase func() error) *Disk {
	freeBytes, err := diskio.ReadFreeBytes(directory)
	if err != nil {
		return &Disk{Err: err}
	}
	return &Disk{FreeBytes: freeBytes, Err: checkDatabase()}
}
