// Package metrics exports a node's state in the Prometheus format.
//
// Every value is read at scrape time from counters that the components keep anyway, so a node that is never
// scraped pays nothing. No label holds an epoch number, a validator or an address: the number of series is constant.
package metrics

import (
	"maps"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const namePrefix = "tuvara_"

// NewHandler serves the metrics of the snapshot that takeSnapshot returns, and those of the process and the Go runtime.
func NewHandler(takeSnapshot func() Snapshot) http.Handler {
	return newHandler(func(w seriesWriter) { takeSnapshot().writeSeries(w) })
}

func newHandler(collector snapshotCollector) http.Handler {
	getHandler := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(
			collector,
			collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			collectors.NewGoCollector(),
		)
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { getHandler().ServeHTTP(writer, request) })
}

type snapshotCollector func(seriesWriter)

// Describe sends nothing, because the epoch series exist only while there is such an epoch.
func (snapshotCollector) Describe(chan<- *prometheus.Desc) {}

func (writeSeries snapshotCollector) Collect(output chan<- prometheus.Metric) {
	writeSeries(seriesWriter{output: output})
}

// seriesWriter emits samples that share labels.
type seriesWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w seriesWriter) withLabel(name, value string) seriesWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return seriesWriter{output: w.output, labels: labels}
}

func (w seriesWriter) writeGauge(name, help string, value float64) {
	w.writeSample(prometheus.GaugeValue, name, help, value)
}

func (w seriesWriter) writeCounter(name, help string, value float64) {
	w.writeSample(prometheus.CounterValue, name, help, value)
}

func (w seriesWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w seriesWriter) writeSample(valueType prometheus.ValueType, name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc(namePrefix+name, help, nil, w.labels), valueType, value)
}
