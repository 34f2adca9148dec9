package oip_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel/oip"
)

func TestAStationThatSendsAllBeforeItReadsGetsItsRefusal(t *testing.T) {
	server := httptest.NewServer(oip.Handler(healthy()))
	defer server.Close()
	const size = oip.MaxBody + 1
	for path, want := range map[string]int{
		"/v2/models/inspect/infer": http.StatusRequestEntityTooLarge, "/v2/models/other/infer": http.StatusNotFound, "/infer": http.StatusNotFound,
	} {
		socket, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", path, size)
		if _, err := io.CopyN(socket, zeros{}, size); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		resp, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil || resp.StatusCode != want {
			t.Fatalf("%s: got %+v, %v", path, resp, err)
		}
		_, _ = resp.Body.Close(), socket.Close()
	}
}
