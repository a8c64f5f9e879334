// Command cpulog prints the machine's CPU counters once a second, as JSON lines, until it is killed. timetokey reads
// them to take a member's steal time from the same ceremony.
package main

import (
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

func main() {
	files, err := procfs.NewDefaultFS()
	for ; err == nil; time.Sleep(time.Second) {
		var stat procfs.Stat
		if stat, err = files.Stat(); err == nil {
			err = json.NewEncoder(os.Stdout).Encode(map[int64]procfs.CPUStat{time.Now().UnixMilli(): stat.CPUTotal})
		}
	}
	log.Fatal(err)
}
