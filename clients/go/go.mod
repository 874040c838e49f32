module sennit

go 1.23
