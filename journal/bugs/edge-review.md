# A second examination of the server
