" Becalm programs end in .calm, and their tests in .calmtest.
autocmd BufNewFile,BufRead *.calm,*.calmtest setfiletype becalm
