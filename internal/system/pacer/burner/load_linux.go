package burner

import (
	"syscall"
	"time"
	"unsafe"
)

const (
	// statTick is the unit of /proc/stat, and statBufferSize holds its lines for about 500 cores.
	statTick       = 10 * time.Millisecond
	statBufferSize = 32 << 10
)

// The indices of the fields in a core's line of /proc/stat.
const (
	statUser = 1 + iota
	statNice
	statSystem
	statIdle
	statIOWait
	statIRQ
	statSoftIRQ
	statSteal
)

// ReadIdleTime returns the sum of the idle times of the cores that this process may use, or 0 if it is unknown.
func ReadIdleTime() time.Duration { return readCoreTimes(statIdle, statIOWait) }

// ReadStealTime returns for how long a hypervisor has withheld those cores, and for how long they have run threads.
func ReadStealTime() (steal, busy time.Duration) {
	return readCoreTimes(statSteal), readCoreTimes(statUser, statNice, statSystem, statIRQ, statSoftIRQ)
}

func readCoreTimes(fields ...int) time.Duration {
	var affinity [128]uint64
	_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(affinity), uintptr(unsafe.Pointer(&affinity)))
	var buffer [statBufferSize]byte
	return sumCoreTimes(readFile("/proc/stat", buffer[:]), affinity[:], fields...)
}

// sumCoreTimes adds fields of the lines "cpuN ...", for each bit N that is set in affinity.
func sumCoreTimes(stat []byte, affinity []uint64, fields ...int) (sum time.Duration) {
	_, stat = cutAt(stat, '\n') // The first line has the machine's totals.
	for len(stat) > len("cpu") && string(stat[:len("cpu")]) == "cpu" {
		var line []byte
		line, stat = cutAt(stat[len("cpu"):], '\n')
		if core := parseField(line, 0); core/64 < len(affinity) && affinity[core/64]>>(core%64)&1 == 1 {
			for _, field := range fields {
				sum += time.Duration(parseField(line, field)) * statTick
			}
		}
	}
	return sum
}

// readRunQueueDelay returns how long the calling thread has waited for a core, or 0 if the kernel does not report it.
func readRunQueueDelay() time.Duration {
	var buffer [64]byte
	return time.Duration(parseField(readFile("/proc/thread-self/schedstat", buffer[:]), 1))
}

// readFile returns the part of the file that fits into buffer, or nothing after an error.
func readFile(path string, buffer []byte) []byte {
	file, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	count, _ := syscall.Read(file, buffer)
	_ = syscall.Close(file)
	return buffer[:max(count, 0)]
}

// parseField returns the decimal number after index spaces. This package cannot import bytes or strconv.
func parseField(line []byte, index int) (value int) {
	for range index {
		_, line = cutAt(line, ' ')
	}
	digits, _ := cutAt(line, ' ')
	for _, digit := range digits {
		value = 10*value + int(digit-'0')
	}
	return value
}

func cutAt(text []byte, separator byte) (before, after []byte) {
	for index, character := range text {
		if character == separator {
			return text[:index], text[index+1:]
		}
	}
	return text, nil
}
