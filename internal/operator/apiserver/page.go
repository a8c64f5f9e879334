package apiserver

import (
	"embed"
	"net/http"
)

//go:embed page
var pageFiles embed.FS

// listPageRoutes returns the files of the status page. They are static: the script reads the same API as any client.
func listPageRoutes() []Route {
	return []Route{
		{http.MethodGet, "/{$}", servePageFile("index.html")},
		{http.MethodGet, "/page.js", servePageFile("page.js")},
		{http.MethodGet, "/page.css", servePageFile("page.css")},
		{http.MethodGet, "/icon.svg", servePageFile("icon.svg")},
	}
}

func servePageFile(name string) http.Handler {
	return limitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, pageFiles, "page/"+name)
	}))
}
