// A faster relay for rig.py ($RELAY), which also delays each link by about 15 ms. It listens only where the rig tells it to.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

type pair [2]string

var lock sync.Mutex
var cut = map[pair]bool{}
var open = map[net.Conn]pair{}

func pipe(from, to net.Conn) {
	buffer := make([]byte, 1<<18)
	for {
		size, err := from.Read(buffer)
		time.Sleep(15 * time.Millisecond)
		if _, failure := to.Write(buffer[:size]); err != nil || failure != nil {
			break
		}
	}
	from.Close()
	to.Close()
	lock.Lock()
	delete(open, from)
	lock.Unlock()
}

func serve(listener net.Listener, link pair, port int) {
	for {
		near, err := listener.Accept()
		if err != nil {
			continue
		}
		go func() {
			lock.Lock()
			var far net.Conn
			if !cut[link] {
				far, _ = net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
			}
			if far != nil {
				open[near], open[far] = link, link
			}
			lock.Unlock()
			if far == nil {
				time.Sleep(200 * time.Millisecond)
				near.Close()
				return
			}
			go pipe(near, far)
			pipe(far, near)
		}()
	}
}

func main() {
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		var order, host string
		var link pair
		var links []pair
		var port, target int
		json.Unmarshal(lines.Bytes(), &[]any{&order})
		if order == "listen" {
			json.Unmarshal(lines.Bytes(), &[]any{&order, &link, &host, &port, &target})
			listener, err := net.Listen("tcp", fmt.Sprint(host, ":", port))
			if err != nil {
				panic(err)
			}
			go serve(listener, link, target)
		} else if order == "cut" {
			json.Unmarshal(lines.Bytes(), &[]any{&order, &links})
			lock.Lock()
			cut = map[pair]bool{}
			for _, each := range links {
				cut[each] = true
			}
			for connection, each := range open {
				if cut[each] {
					connection.Close()
				}
			}
			lock.Unlock()
		}
		fmt.Println()
	}
}
